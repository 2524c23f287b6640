//! `traceTransfers`: each payment of the native coin as an ERC-20 `Transfer` log, as ERC-7528 has it.

use alloy_primitives::Address;
use flotilla_machine::{COIN_LOG_ADDRESS, COIN_LOG_TOPIC, CallFrame, Status};
use flotilla_protocol::{Chain, Log};

const NATIVE_COIN: Address = Address::repeat_byte(0xee);

/// The payments that stood and the real logs, in the order that they happened.
pub fn with_logs(root: CallFrame) -> Vec<(Chain, Log)> {
    let mut logs = Vec::new();
    visit(root, &mut logs);
    logs
}

fn visit(frame: CallFrame, logs: &mut Vec<(Chain, Log)>) {
    let value = frame.payment();
    let CallFrame { chain, from, to, status: Status::Success, calls, logs: own, .. } = frame else {
        return;
    };
    if !value.is_zero() {
        let topics = [COIN_LOG_TOPIC, from.into_word(), to.into_word()];
        logs.push((
            chain,
            Log { address: NATIVE_COIN, topics: topics.into(), data: value.to_be_bytes_vec().into() },
        ));
    }
    // A coin log would show the payment above a second time.
    let mut own = own.into_iter().filter(|traced| traced.log.address != COIN_LOG_ADDRESS).peekable();
    for (position, call) in calls.into_iter().enumerate() {
        while let Some(earlier) = own.next_if(|log| log.position <= position) {
            logs.push((chain, earlier.log));
        }
        visit(call, logs);
    }
    logs.extend(own.map(|later| (chain, later.log)));
}
