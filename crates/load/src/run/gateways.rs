//! Which gateway a sender uses: its own while that answers, and otherwise the next that does.
//!
//! With a [balancer](super::balancer), the senders of a gateway that fails its check are spread over those that pass.

use crate::history::{GatewayId, Micros};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::mpsc;

/// A gateway that has been silent for this long, while another has not, is left.
const SILENCE: Micros = 1_000_000;

#[derive(Default)]
struct Gateway {
    requests: Option<mpsc::Sender<String>>,
    /// When it last showed that it is in touch with the cluster.
    heard: Micros,
}

pub struct Gateways {
    all: Vec<Gateway>,
    passes_check: Arc<[AtomicBool]>,
    /// The newest `heard`. Silence is counted up to here, so a stall of all gateways, or of this thread,
    /// moves nobody.
    heard_any: Micros,
}

impl Gateways {
    pub fn new(passes_check: Arc<[AtomicBool]>) -> Self {
        Self { all: passes_check.iter().map(|_| Gateway::default()).collect(), passes_check, heard_any: 0 }
    }

    pub fn ids(&self) -> std::ops::Range<GatewayId> {
        0..self.all.len() as GatewayId
    }

    pub fn set_link(&mut self, gateway: GatewayId, requests: Option<mpsc::Sender<String>>) {
        self.all[usize::from(gateway)].requests = requests;
    }

    pub fn heard(&mut self, gateway: GatewayId, at: Micros) {
        self.all[usize::from(gateway)].heard = at;
        self.heard_any = self.heard_any.max(at);
    }

    pub fn distrust(&mut self, gateway: GatewayId) {
        self.all[usize::from(gateway)].heard = 0;
    }

    pub fn answers(&self, gateway: GatewayId) -> bool {
        let gateway = &self.all[usize::from(gateway)];
        gateway.requests.is_some() && gateway.heard + SILENCE > self.heard_any
    }

    pub fn any_answers(&self) -> bool {
        self.ids().any(|gateway| self.answers(gateway))
    }

    /// `None` if none is even connected.
    pub fn route(&self, user: u32) -> Option<GatewayId> {
        // Lanes split users by remainder, so the choice of gateway must come from other bits.
        let own = (user.wrapping_mul(0x9e37_79b1) >> 16) as usize;
        let passes = |gateway: &GatewayId| self.passes_check[usize::from(*gateway)].load(Relaxed);
        if !passes(&((own % self.all.len()) as GatewayId)) {
            let others = Vec::from_iter(self.ids().filter(|it| passes(it) && self.answers(*it)));
            if !others.is_empty() {
                return Some(others[own / self.all.len() % others.len()]);
            }
        }
        let mut order = (own..own + self.all.len()).map(|turn| (turn % self.all.len()) as GatewayId);
        let answering = order.clone().find(|gateway| self.answers(*gateway));
        answering.or_else(|| order.find(|gateway| self.all[usize::from(*gateway)].requests.is_some()))
    }

    /// False if the gateway is not connected or its queue is full. `params` is JSON, without the brackets.
    pub fn ask(&self, gateway: GatewayId, id: u64, method: &str, params: std::fmt::Arguments<'_>) -> bool {
        let request = format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"{method}","params":[{params}]}}"#);
        self.all[usize::from(gateway)].requests.as_ref().is_some_and(|queue| queue.try_send(request).is_ok())
    }
}
