//! The builder's end of a child's pipes.

use super::{
    Court,
    child::{self, Round, Survived},
};
use crate::offload::offload;
use flotilla_protocol::{SlotEnv, Transaction, Value, codec};
use flotilla_view::ChainKey;
use std::{io, process::Stdio, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    time::timeout,
};

/// A child that takes this long over one round has hung.
pub const HUNG: Duration = Duration::from_secs(5);

impl Court {
    pub(super) fn round(
        &self,
        env: &SlotEnv,
        values: Vec<(ChainKey, Value)>,
        suspects: &[Arc<Transaction>],
    ) -> Round {
        Round { crash_on: self.faults.crash_address(), ..Round::new(&self.params, env, values, suspects) }
    }

    /// A child that fails with no transactions has not started, and convicts nobody.
    pub(super) async fn start_child(&self, env: &SlotEnv, values: Vec<(ChainKey, Value)>) -> Option<Child> {
        let start = async {
            let mut command = Command::new(&self.command.program);
            command.args(&self.command.args).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut child = command.kill_on_drop(true).spawn()?;
            exchange(&mut child, self.round(env, values, &[])).await.map(|_| child)
        };
        start.await.inspect_err(|error| tracing::error!(%error, "cannot start a process for trials")).ok()
    }
}

pub async fn exchange(child: &mut Child, round: Round) -> io::Result<Survived> {
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both were piped");
    let talk = async {
        input.write_all(&offload(move || child::message(&round)).await).await?;
        let mut encoded = Vec::new();
        let length = output.read_u32_le().await?;
        output.take(length.into()).read_to_end(&mut encoded).await?;
        codec::decode(&encoded).map_err(io::Error::other)
    };
    timeout(HUNG, talk).await?
}
