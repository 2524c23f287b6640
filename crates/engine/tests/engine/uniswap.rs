//! Uniswap V2's harder routes: native coin in and out, several hops, and a token that takes a fee on transfer.

use crate::{
    duel::{CHAINS, Duel, call, user},
    market::node_modules,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, Bytes, TxKind, U256};
use alloy_sol_types::{SolCall, SolValue, sol};
use rand::{RngExt, SeedableRng, rngs::StdRng};

sol! {
    function transfer(address to, uint256 amount);
    function approve(address spender, uint256 amount);
    function addLiquidity(address a, address b, uint256 maxA, uint256 maxB, uint256 minA, uint256 minB, address to, uint256 by);
    function addLiquidityETH(address token, uint256 max, uint256 min, uint256 minNative, address to, uint256 by);
    function swapExactETHForTokens(uint256 minOut, address[] path, address to, uint256 by);
    function swapETHForExactTokens(uint256 out, address[] path, address to, uint256 by);
    function swapExactTokensForETH(uint256 amount, uint256 minOut, address[] path, address to, uint256 by);
    function swapExactTokensForTokens(uint256 amount, uint256 minOut, address[] path, address to, uint256 by);
    function swapExactTokensForTokensSupportingFeeOnTransferTokens(
        uint256 amount, uint256 minOut, address[] path, address to, uint256 by
    );
}

const TRADERS: u8 = 12;
const RESERVE: u128 = 10u128.pow(24);

fn deploy(duel: &mut Duel, artifact: &str, arguments: &[u8]) -> Address {
    let json = std::fs::read(node_modules().join(format!("@uniswap/{artifact}.json"))).unwrap();
    let code: Bytes = serde_json::from_slice::<serde_json::Value>(&json).unwrap()["bytecode"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let creation =
        TxEip1559 { to: TxKind::Create, ..call(CHAINS[0], Address::ZERO, [&code[..], arguments].concat()) };
    user(0).create(send(duel, user(0), creation))
}

/// Returns the nonce.
fn send(duel: &mut Duel, signer: Address, tx: TxEip1559) -> u64 {
    let transaction = duel.sign(signer, TxEip1559 { gas_limit: 10_000_000, ..tx });
    let outcome = duel.frame(std::slice::from_ref(&transaction));
    assert!(outcome.batch.transactions[0].executed.context.success);
    transaction.nonce()
}

fn paying(to: Address, value: U256, function: impl SolCall) -> TxEip1559 {
    TxEip1559 { value, ..call(CHAINS[0], to, function.abi_encode()) }
}

#[test]
fn native_multi_hop_and_fee_on_transfer_swaps() {
    let duel = &mut Duel::new();
    let (zero, reserve, by) = (U256::ZERO, U256::from(RESERVE), U256::MAX);
    let weth = deploy(duel, "v2-periphery/build/WETH9", &[]);
    let factory = deploy(duel, "v2-core/build/UniswapV2Factory", &user(0).abi_encode());
    let router = deploy(duel, "v2-periphery/build/UniswapV2Router02", &(factory, weth).abi_encode());
    let [a, b, taxed] = ["ERC20", "ERC20", "DeflatingERC20"]
        .map(|name| deploy(duel, &format!("v2-periphery/build/{name}"), &(100 * RESERVE).abi_encode()));
    for (token, trader) in
        [a, b, taxed].into_iter().flat_map(|token| (0..TRADERS).map(move |number| (token, user(number))))
    {
        send(duel, user(0), paying(token, zero, transferCall { to: trader, amount: reserve }));
        send(duel, trader, paying(token, zero, approveCall { spender: router, amount: U256::MAX }));
    }
    let to = user(0);
    send(
        duel,
        to,
        paying(
            router,
            reserve,
            addLiquidityETHCall { token: a, max: reserve, min: zero, minNative: zero, to, by },
        ),
    );
    for (a, b) in [(a, b), (b, taxed)] {
        send(
            duel,
            to,
            paying(
                router,
                zero,
                addLiquidityCall { a, b, maxA: reserve, maxB: reserve, minA: zero, minB: zero, to, by },
            ),
        );
    }

    let mut random = StdRng::seed_from_u64(1);
    let (before, mut succeeded) = (duel.parallel.stats(), [0; 7]);
    for _ in 0..30 {
        let mut trade = |_| {
            let (kind, to) = (random.random_range(0..succeeded.len()), user(random.random_range(0..TRADERS)));
            let amount = U256::from(random.random_range(RESERVE / 100_000..RESERVE / 1_000));
            #[expect(non_snake_case)]
            let minOut = amount * U256::from(random.random_range(900..1_000)) / U256::from(1_000);
            let with_fee = |path| swapExactTokensForTokensSupportingFeeOnTransferTokensCall {
                amount,
                minOut,
                path,
                to,
                by,
            };
            let tx = match kind {
                0 => paying(
                    router,
                    amount,
                    swapExactETHForTokensCall { minOut, path: vec![weth, a, b], to, by },
                ),
                1 => paying(
                    router,
                    amount,
                    swapETHForExactTokensCall { out: minOut, path: vec![weth, a], to, by },
                ),
                2 => paying(
                    router,
                    zero,
                    swapExactTokensForETHCall { amount, minOut, path: vec![b, a, weth], to, by },
                ),
                3 => paying(
                    router,
                    zero,
                    swapExactTokensForTokensCall { amount, minOut, path: vec![a, b], to, by },
                ),
                4 => paying(router, zero, with_fee(vec![taxed, b, a])),
                5 => paying(router, zero, with_fee(vec![b, taxed])),
                _ => paying(
                    router,
                    amount,
                    addLiquidityETHCall { token: a, max: amount, min: zero, minNative: zero, to, by },
                ),
            };
            (kind, duel.sign(to, tx))
        };
        let (kinds, offer): (Vec<_>, Vec<_>) = (0..100).map(&mut trade).unzip();
        for (kind, included) in kinds.into_iter().zip(duel.frame(&offer).batch.transactions) {
            succeeded[kind] += u32::from(included.executed.context.success);
        }
        if random.random_bool(0.2) {
            duel.next_slot();
        }
    }
    let stats = duel.parallel.stats();
    assert!(
        succeeded.iter().all(|count| *count > 100) && succeeded.iter().sum::<u32>() < 3000,
        "{succeeded:?}"
    );
    assert!(stats.redone + stats.composed - before.redone - before.composed > 2000, "{stats:?}");

    // Workers take each of a slot's first swaps to update the oracle, though only one does.
    let mut rerun = Vec::new();
    for _ in 0..4 {
        duel.next_slot();
        let (amount, before) = (U256::from(RESERVE / 100_000), duel.parallel.stats());
        let offer = Vec::from_iter((0..100).map(|number| user(number % TRADERS)).map(|to| {
            let swap = swapExactTokensForTokensCall { amount, minOut: zero, path: vec![a, b], to, by };
            duel.sign(to, paying(router, zero, swap))
        }));
        duel.frame(&offer);
        rerun.push(100 - (duel.parallel.stats().redone - before.redone));
    }
    assert_eq!(rerun[3], 0, "{rerun:?}");
}
