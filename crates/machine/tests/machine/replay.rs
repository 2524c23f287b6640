//! False records that are too well made for random edits to find: every call replays and both ends agree on it.

use crate::{asm::*, network::*};
use flotilla_machine::ReplayError;
use flotilla_protocol::{Entry, SYSTEM_ADDRESS};

#[test]
fn a_guest_cannot_reorder_calls_from_different_chains() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_on(B, Y).call_on(C, X));
    network.deploy(C, X, asm().call_on(B, Z));
    network.deploy(B, Y, asm().log(1));
    network.deploy(B, Z, asm().log(2));
    let transaction = sign(network.tx(A, X, &[], &[B, C]));
    let mut forged = entries(&transaction, &network.execute(&transaction).unwrap().executed);
    let guest = forged.get_mut(&B).unwrap();
    guest.calls.reverse();
    guest.logs.reverse();
    let rejection = Rejection::Replay(B, ReplayError::Impossible("its ticks are out of order"));
    assert_eq!(network.verify(&transaction, &forged), Err(rejection));
}

#[test]
fn a_leg_that_the_signer_did_not_sign_has_no_home() {
    let mut network = Network::new();
    let honest = sign(network.tx(A, X, &[], &[B]));
    let theft = sign(network.tx(A, SYSTEM_ADDRESS, &run(&[(B, Y, 1_000, &[])]), &[]));
    let mut forged = entries(&honest, &network.execute(&honest).unwrap().executed);
    let leg = entries(&theft, &network.execute(&theft).unwrap().executed).remove(&B).unwrap();
    forged.insert(B, Entry { context: forged[&A].context, ..leg.clone() });
    assert_eq!(network.verify(&honest, &forged), Err(Rejection::Links));

    // If the home chain lists the leg too, its own replay does not make it.
    forged.get_mut(&A).unwrap().calls = leg.calls;
    assert_eq!(network.verify(&honest, &forged), Err(Rejection::Replay(A, ReplayError::Differs("journal"))));
}

#[test]
fn two_guests_cannot_keep_what_the_home_chain_rolled_back() {
    let mut network = Network::new();
    network.deploy(A, X, asm().call_on(B, Y).revert());
    network.deploy(B, Y, asm().call_on(C, Z));
    network.deploy(C, Z, asm().set(0, 1));
    let transaction = sign(network.tx(A, X, &[], &[B, C]));
    let mut executed = network.execute(&transaction).unwrap().executed;
    executed.journal[1].undone = None;
    let rejection = Rejection::Replay(B, ReplayError::Differs("journal"));
    assert_eq!(network.verify(&transaction, &entries(&transaction, &executed)), Err(rejection));
}
