//! In a stream, the leader proposes a builder's items only once it has accepted them itself.

use super::{closing, opening::Setback};
use crate::server::{Voter, routes::write_once};
use flotilla_commit::{AcceptorInput, Item as _, Ledger as _, Stream};
use flotilla_log::{
    ledger::{Command, Ledger, StreamCommand, Streamed},
    messages::NotLeader,
};
use flotilla_probe::{Step, step};
use futures::FutureExt;
use std::time::Duration;
use tokio::{
    task::unconstrained,
    time::{Instant, timeout},
};

/// The same append as the ledger will take it now. This voter must hold the bodies. A stream that does not
/// accept the items in time is closed.
pub(in crate::server) async fn endorse(
    voter: &Voter,
    author: &str,
    command: Command,
    patience: Duration,
) -> Result<Command, NotLeader> {
    let barring =
        voter.feed.read(|ledger| ledger.stream().filter(|_| ledger.stream_bars(author, &command)).cloned());
    let (Some(stream), Command::Append { epoch, items }) = (barring, &command) else { return Ok(command) };
    let streamed = Vec::from_iter(items.iter().map(|item| Streamed::new(*epoch, author, item.clone())));
    let is_accepted = timeout(patience, await_accepted(voter, &stream, &streamed)).await;
    if is_accepted == Ok(true) {
        return Ok(Command::Stream(StreamCommand::Take {
            stream: stream.id,
            epoch: *epoch,
            items: items.clone(),
        }));
    }
    let mut turn = closing::take_turn(voter).await?;
    // Another stream may have taken its place meanwhile. The builder then tries again.
    if voter.feed.read(|ledger| ledger.register().takes_from(stream.id)) {
        // The append shares its commit with the close, and fails if that does.
        let close = closing::drain(voter, stream).await?;
        unconstrained(write_once(voter, voter.name(), close)).now_or_never();
        if is_accepted.is_err() {
            step(Step::Reached("a stream stuck"));
            *turn = Some(Setback(voter.feed.read(Ledger::place), Instant::now()));
        }
    }
    Ok(command)
}

/// False once this voter will accept nothing more in the stream.
async fn await_accepted(voter: &Voter, stream: &Stream, items: &[Streamed]) -> bool {
    let (mut progress, mut applied) = (voter.streams.progress.subscribe(), voter.feed.applied());
    let mut is_offered = false;
    loop {
        let standing = voter.acceptor(|acceptor| {
            let (is_open, place) = voter.feed.read(|it| (it.register().takes_from(stream.id), it.place()));
            let own = |item: &Streamed| {
                acceptor.store().items(stream.id, item.place()).next().map(Streamed::digest)
            };
            let lacked =
                items.iter().position(|item| item.place() >= place && own(item) != Some(item.digest()));
            (is_open, lacked, stream.names(acceptor.process()) && !acceptor.has_stopped(stream.id))
        });
        let lacked = match standing {
            Some((true, None, _)) => return true,
            Some((true, Some(lacked), true)) => lacked,
            _ => return false,
        };
        // Its own offers may be lost, and the others' echoes will do.
        if !std::mem::replace(&mut is_offered, true) {
            items[lacked..].iter().for_each(|item| _ = voter.step(AcceptorInput::Offered(item.clone())));
        }
        tokio::select! {
            biased;
            _ = progress.changed() => {}
            _ = applied.changed() => {}
        }
    }
}
