//! The gateways' end of the builder. Each gateway has a [`session`] for each epoch, which is one ordered stream.

mod prepare;
mod session;
#[cfg(test)]
mod tests;

pub use prepare::{Preparer, Trials};

use crate::{
    lobby::{Dismissal, Lobby},
    pending::Session,
    prefetch::Arrival,
};
use flotilla_net::{Accepted, Alarm, OrderedStream, Router};
use flotilla_protocol::{
    Epoch, Refusal,
    cluster::Role,
    rpc::builder::{Open, Pressure, Refused},
};
use foldhash::HashMap;
use parking_lot::Mutex;
use prepare::Opened;
use session::{Inward, Outward};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// A gateway may learn of an epoch before its holder does. Its connection waits this long.
const EPOCH_WAIT: Duration = Duration::from_secs(1);
/// The most refusals in one message.
const MAX_REFUSALS: usize = 4096;
/// How often the lobby is searched for late sends.
const SWEEP: Duration = Duration::from_millis(10);

pub struct Intake {
    desk: watch::Sender<Option<Arc<Desk>>>,
    preparer: Arc<Preparer>,
    arrivals: mpsc::Sender<Arrival>,
    alarm: Alarm,
}

/// One epoch's sessions, which end with it.
struct Desk {
    opened: Arc<Opened>,
    lobby: Arc<Lobby>,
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

    pub fn serve(&self, term: Option<(Epoch, Arc<Lobby>)>) {
        let desk = term.map(|(epoch, lobby)| Desk {
            opened: Opened::now(epoch).into(),
            lobby,
            sessions: Mutex::default(),
            pressure: watch::Sender::default(),
        });
        self.desk.send_replace(desk.map(Arc::new));
    }

    /// Keeps the deadline.
    pub async fn sweep(self: Arc<Self>) {
        let mut desks = self.desk.subscribe();
        while let Ok(Some(desk)) = desks.wait_for(Option::is_some).await.map(|desk| desk.clone()) {
            desk.tell(desk.lobby.refuse_late(Instant::now().into_std()));
            drop(desk);
            sleep(SWEEP).await;
        }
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
            lobby: desk.lobby.clone(),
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

    pub fn refuse(&self, epoch: Epoch, refusals: Vec<Dismissal>) {
        self.desk_of(epoch).inspect(|desk| desk.tell(refusals));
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

impl Desk {
    fn tell(&self, dismissals: Vec<Dismissal>) {
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for Dismissal { hash, sessions, refusal, through } in dismissals {
            count(&refusal);
            for session in sessions {
                messages.entry((session, through)).or_default().push((hash, refusal.clone()));
            }
        }
        for ((session, through), refusals) in messages {
            let Some(mail) = self.sessions.lock().get(&session).map(|it| it.refusals.clone()) else {
                continue;
            };
            refusals
                .chunks(MAX_REFUSALS)
                .for_each(|some| _ = mail.send(Refused { through, refusals: some.into() }));
        }
    }
}

fn count(refusal: &Refusal) {
    metrics::counter!("flotilla_builder_refusals_total").increment(1);
    if let Refusal::Overloaded { reason, .. } = refusal {
        metrics::counter!("flotilla_builder_overloaded_total", "reason" => reason.name()).increment(1);
    }
}
