//! Whether a call through a proxy moves coins can depend on the proxy's own balance.

use crate::duel::{CHAINS, Duel, call, declare, user};
use alloy_consensus::TxEip1559;
use alloy_primitives::U256;
use flotilla_machine::{proxy, proxy_of};
use flotilla_protocol::ChainIds;

#[test]
fn what_was_learned_on_an_empty_proxy_does_not_serve_one_that_holds_coins() {
    let (mut duel, [near, far, _]) = (Duel::new(), CHAINS);
    let proxy = proxy_of(far, user(1), ChainIds::TEST);
    for held in [0, 0, 0, 9, 9, 0] {
        duel.install(near, proxy, &proxy::code(far, user(1), ChainIds::TEST), held);
        let empty =
            duel.sign(user(0), TxEip1559 { access_list: declare(&[far]), ..call(near, proxy, vec![]) });
        assert_eq!(
            duel.frame(&[empty]).batch.transactions[0].to_executed().journal[0].request.value,
            U256::from(held)
        );
    }
}
