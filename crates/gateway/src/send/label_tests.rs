use super::label::{Labeller, Marks};
use crate::fixtures::{FAR, HOME, TARGET, call};
use alloy_primitives::{Address, U256};
use alloy_sol_types::{SolCall, SolValue};
use flotilla_machine::IChains;
use flotilla_protocol::{Chain, ChainIds, SYSTEM_ADDRESS, Transaction, rpc::builder::Lane};
use std::collections::HashSet;

fn someone() -> Address {
    rand::random::<[u8; 20]>().into()
}

fn swap(sold: Address, bought: Address) -> Vec<u8> {
    [&[1, 2, 3, 4], &(U256::from(rand::random::<u128>()), vec![sold, bought], someone()).abi_encode()[..]]
        .concat()
}

fn run(legs: impl IntoIterator<Item = (Chain, Address, Vec<u8>)>) -> Transaction {
    let leg = |(chain, to, data): (Chain, _, Vec<u8>)| IChains::Leg {
        chainId: U256::from(chain.id(ChainIds::TEST)),
        to,
        value: U256::ZERO,
        data: data.into(),
    };
    call(FAR, SYSTEM_ADDRESS, IChains::runCall { legs: legs.into_iter().map(leg).collect() }.abi_encode())
}

fn lanes(labeller: &mut Labeller, make: impl Fn() -> Transaction) -> HashSet<Lane> {
    (0..200).map(|_| labeller.label(&Marks::of(&make()))).skip(100).collect()
}

#[test]
fn a_storm_through_a_router_has_one_lane_that_the_routers_other_pools_are_not_in() {
    let (mut labeller, [a, b, c]) = (Labeller::default(), [1, 2, 3].map(Address::repeat_byte));
    let storm = lanes(&mut labeller, || call(HOME, TARGET, swap(a, b)));
    assert_eq!(storm.len(), 1);
    assert_eq!(lanes(&mut labeller, || call(HOME, TARGET, swap(b, a))), storm);
    let through_run =
        || run([(FAR, someone(), vec![0; 36]), (HOME, TARGET, swap(a, b)), (FAR, someone(), vec![])]);
    assert_eq!(lanes(&mut labeller, through_run), storm);

    assert!(lanes(&mut labeller, || call(HOME, TARGET, swap(a, c))).is_disjoint(&storm));
    assert!(lanes(&mut labeller, || call(FAR, TARGET, swap(a, b))).is_disjoint(&storm));
}

#[test]
fn the_functions_of_one_contract_share_a_lane() {
    let mut labeller = Labeller::default();
    let [place, cancel] = [1, 2].map(|byte| lanes(&mut labeller, || call(HOME, TARGET, vec![byte; 36])));
    assert_eq!(place, cancel);
}

#[test]
fn one_address_has_one_family_on_all_chains() {
    let [home, far, other] = [(HOME, TARGET), (FAR, TARGET), (HOME, Address::ZERO)]
        .map(|(chain, to)| Labeller::default().label(&Marks::of(&call(chain, to, vec![]))).family());
    assert!(home == far && home != other);
}

#[test]
fn gateways_agree_on_a_lane() {
    let make = || call(HOME, TARGET, swap(TARGET, someone()));
    assert_eq!(lanes(&mut Labeller::default(), make), lanes(&mut Labeller::default(), make));
}

#[test]
fn calldata_of_any_shape_has_a_lane() {
    let mut labeller = Labeller::default();
    let whole =
        alloy_consensus::Transaction::input(&run([(HOME, TARGET, swap(TARGET, TARGET))]).envelope).to_vec();
    let cut = (0..whole.len()).map(|length| call(HOME, SYSTEM_ADDRESS, whole[..length].to_vec()));
    let labels: HashSet<_> = cut.chain([run([])]).map(|it| labeller.label(&Marks::of(&it))).collect();
    assert!(labels.len() < 20, "{} lanes", labels.len());
}
