//! The builder's end of a child's pipes.

use super::{
    Court,
    child::{self, Round, Survived},
    hang::hung,
};
use crate::offload::offload;
use flotilla_protocol::{SlotEnv, Transaction, Value, codec};
use flotilla_view::ChainKey;
use std::{io, process::Stdio, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
};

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
    let process = child.id().expect("it has not been waited for");
    // The child sleeps meanwhile, which must not count against it.
    let message = offload(move || child::message(&round)).await;
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both were piped");
    let talk = async {
        input.write_all(&message).await?;
        let mut encoded = Vec::new();
        let length = output.read_u32_le().await?;
        output.take(length.into()).read_to_end(&mut encoded).await?;
        codec::decode(&encoded).map_err(io::Error::other)
    };
    tokio::select! {
        biased;
        survived = talk => survived,
        () = hung(process) => Err(io::ErrorKind::TimedOut.into()),
    }
}
