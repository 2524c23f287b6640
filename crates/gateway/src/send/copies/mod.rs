//! Which of the requests that carry one transaction's bytes succeeds. No I/O.
//!
//! Two equal payments can be the same bytes, and each payer takes a success for its own. So the frame that first runs
//! them names one gateway, that gateway names one request, and only that request succeeds.
//!
//! [`origin`] says whose copy ran, and [`answer`] what a request is then told. Nothing else decides either.

#[cfg(test)]
mod model;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// `eth_sendRawTransaction`.
    Plain,
    /// `eth_sendRawTransactionSync`.
    Sync,
    /// The same with `resend`, which asks for the receipt whichever copy executed.
    Resend,
}

/// Whether a request's copy is the one that runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Here,
    /// Only another can.
    Elsewhere,
    /// It is still on its way, or the gateway has missed the frame that said.
    Unknown,
}

/// How a gateway learns that a transaction which it holds has run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Sighting {
    /// In a frame whose [origins](flotilla_protocol::Origins) name this run of this gateway.
    NamedUs,
    NamedOther,
    /// In a redo's frame, or one that the log replays.
    Unnamed,
    /// By a search, which may be ahead of the frames.
    History,
}

/// What the gateway has seen of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Followed {
    /// An earlier frame ran the transaction. A reorg has revoked that run, but a request may have succeeded by it.
    pub saw_it_run: bool,
    /// It has skipped frames, or their origins, since it forwarded its copy.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The receipt or the hash.
    Success,
    /// Another copy has executed.
    Duplicate,
    /// This copy will not execute. Another may have, or may yet.
    NoEffect,
    /// Code 4. viem then fetches the receipt, and reports it as this request's.
    Doubt,
    /// The same, once the caller's time is up and viem fetches nothing.
    DoubtAtTimeout,
}

/// For the oldest request that still waits on this gateway. `None` if the frame that says is yet to come.
pub fn origin(sighting: Sighting, followed: Followed) -> Option<Origin> {
    match sighting {
        Sighting::NamedUs if !followed.saw_it_run => Some(Origin::Here),
        Sighting::Unnamed | Sighting::History if followed.has_gap => Some(Origin::Unknown),
        Sighting::NamedUs | Sighting::NamedOther | Sighting::Unnamed => Some(Origin::Elsewhere),
        Sighting::History => None,
    }
}

/// For a request that is not refused. `stands` if the transaction is known to have a receipt that no reorg has revoked.
pub fn answer(method: Method, origin: Origin, stands: bool) -> Answer {
    match (method, origin, stands) {
        (Method::Resend, _, true) | (_, Origin::Here, true) => Answer::Success,
        (_, Origin::Elsewhere, true) => Answer::Duplicate,
        (Method::Sync, Origin::Elsewhere, false) => Answer::NoEffect,
        (Method::Sync, Origin::Unknown, _) => Answer::DoubtAtTimeout,
        _ => Answer::Doubt,
    }
}
