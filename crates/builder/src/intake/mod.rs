//! The gateways' end of the builder. Each gateway has a [`session`] for each epoch, which is one ordered stream.

mod lobby;
mod prepare;
mod session;
#[cfg(test)]
mod tests;

pub use lobby::Claim;
#[cfg(test)]
pub use lobby::Lobby;
pub use prepare::{Preparer, Trials};

use crate::{
    pending::{Pending, Session},
    prefetch::Arrival,
};
use flotilla_net::{Accepted, Alarm, OrderedStream, Router};
use flotilla_protocol::{
    Epoch, LogIndex, Refusal,
    cluster::Role,
    rpc::builder::{Open, Pressure, Refused},
};
use foldhash::HashMap;
use parking_lot::Mutex;
use prepare::Opened;
use session::{Inward, Outward};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::timeout,
};

/// A gateway may learn of an epoch before its holder does. Its connection waits this long.
const EPOCH_WAIT: Duration = Duration::from_secs(1);
/// The most refusals in one message.
const MAX_REFUSALS: usize = 4096;

pub struct Intake {
    desk: watch::Sender<Option<Arc<Desk>>>,
    preparer: Arc<Preparer>,
    arrivals: mpsc::Sender<Arrival>,
    alarm: Alarm,
}

/// One epoch's sessions, which end with it.
struct Desk {
    opened: Arc<Opened>,
    /// None is ever forgotten. Its gateway may come back, and only its stream tells a new batch from a copy.
    sessions: Mutex<HashMap<Session, Contact>>,
    pressure: watch::Sender<Option<Pressure>>,
}

struct Contact {
    connections: mpsc::UnboundedSender<Accepted>,
    /// A session that leaves these unread is given no more batches, which bounds them.
    refusals: mpsc::UnboundedSender<Refused>,
    _task: JoinSet<()>,
}

impl Intake {
    pub fn new(preparer: Preparer, arrivals: mpsc::Sender<Arrival>, alarm: Alarm) -> Self {
        Self { desk: watch::Sender::new(None), preparer: preparer.into(), arrivals, alarm }
    }

    pub fn route(self: &Arc<Self>, router: Router) -> Router {
        let intake = self.clone();
        router.streams(Role::Gateway, move |_, open, connection| intake.clone().connect(open, connection))
    }

    pub fn serve(&self, epoch: Option<Epoch>) {
        let desk = |epoch| Desk {
            opened: Opened::now(epoch).into(),
            sessions: Mutex::default(),
            pressure: watch::Sender::default(),
        };
        self.desk.send_replace(epoch.map(desk).map(Arc::new));
    }

    /// Closes the connection unless it builds in that epoch.
    async fn connect(self: Arc<Self>, Open { epoch, session }: Open, connection: Accepted) {
        let mut desks = self.desk.subscribe();
        let reached = desks.wait_for(|desk| desk.as_ref().is_some_and(|desk| desk.opened.epoch >= epoch));
        _ = timeout(EPOCH_WAIT, reached).await;
        let Some(desk) = self.desk_of(epoch) else { return };
        let mut sessions = desk.sessions.lock();
        if let Some(known) = sessions.get(&session) {
            _ = known.connections.send(connection);
        } else {
            sessions.insert(session, self.start(&desk, session, connection));
        }
    }

    fn start(&self, desk: &Desk, session: Session, connection: Accepted) -> Contact {
        let ((connections, resumed), (refusals, refused)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let outward = Outward {
            stream: OrderedStream::accept::<Open>(connection),
            connections: resumed,
            refusals: refused,
            pressure: desk.pressure.subscribe(),
            lobby: Default::default(),
        };
        let inward = Inward {
            session,
            opened: desk.opened.clone(),
            preparer: self.preparer.clone(),
            arrivals: self.arrivals.clone(),
            refusals: refusals.clone(),
        };
        let _task = JoinSet::from_iter([self.alarm.guard(session::run(outward, inward))]);
        Contact { connections, refusals, _task }
    }

    /// Tells every session that sent each of these transactions.
    pub fn refuse(&self, epoch: Epoch, through: LogIndex, refusals: Vec<(Pending, Refusal)>) {
        let Some(desk) = self.desk_of(epoch) else { return };
        let mut by_session = HashMap::<_, Vec<_>>::default();
        for (pending, refusal) in refusals {
            count(&refusal);
            for session in pending.sessions {
                by_session.entry(session).or_default().push((pending.transaction.hash, refusal.clone()));
            }
        }
        for (session, refusals) in by_session {
            let Some(mail) = desk.sessions.lock().get(&session).map(|it| it.refusals.clone()) else {
                continue;
            };
            refusals
                .chunks(MAX_REFUSALS)
                .for_each(|some| _ = mail.send(Refused { through, refusals: some.into() }));
        }
    }

    pub fn report(&self, pressure: Pressure) {
        if let Some(desk) = &*self.desk.borrow() {
            desk.pressure.send_if_modified(|given| given.replace(pressure) != *given);
        }
    }

    fn desk_of(&self, epoch: Epoch) -> Option<Arc<Desk>> {
        self.desk.borrow().clone().filter(|desk| desk.opened.epoch == epoch)
    }
}

fn count(refusal: &Refusal) {
    metrics::counter!("flotilla_builder_refusals_total").increment(1);
    if let Refusal::Overloaded { reason, .. } = refusal {
        metrics::counter!("flotilla_builder_overloaded_total", "reason" => reason.name()).increment(1);
    }
}
