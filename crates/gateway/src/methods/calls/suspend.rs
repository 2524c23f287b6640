//! Runs a call that stops at each cold key, and goes on from there once the key has been fetched.
//!
//! Its stack is that of a thread of its own, which runs only while a worker waits for it. So it takes its connection's
//! turns like any other job, and holds no worker during a fetch.

use crate::{
    clients::{Charge, hold},
    error::RpcError,
    mirror::State,
    workers::Workers,
};
use flotilla_machine::Machine;
use flotilla_protocol::Value;
use flotilla_view::ChainKey;
use foldhash::HashMap;
use parking_lot::Mutex;
use std::{panic::resume_unwind, thread};

/// What such a call counts as: a machine, and the memory of all the frames that the gas cap can buy.
pub const BYTES: usize = 32 << 20;

enum Step<T> {
    Missed(ChainKey),
    Finished(T, Box<State>),
}

pub async fn run<T: Send + 'static>(
    workers: &Workers,
    charge: Charge,
    mut state: State,
    call: impl FnOnce(&mut Machine, &mut State) -> T + Send + 'static,
) -> Result<(T, State), RpcError> {
    let ((resume, resumed), (stop, steps)) = (flume::bounded::<Option<Value>>(1), flume::bounded(1));
    let (mut base, missed, started) = (state.base(), stop.clone(), resumed.clone());
    let fetched = Mutex::new(HashMap::default());
    state.cold = Some(Box::new(move |key| {
        let fetch = || {
            _ = missed.send(Step::Missed(key));
            // The request has ended, so the call must not run on.
            resumed.recv().ok().flatten().unwrap_or_else(|| resume_unwind(Box::new(())))
        };
        fetched.lock().entry(key).or_insert_with(fetch).clone()
    }));
    let run = move || {
        let _charge = charge;
        if started.recv().is_ok() {
            let result = call(&mut Machine::new(), &mut state);
            state.cold = None;
            _ = stop.send(Step::Finished(result, state.into()));
        }
    };
    thread::Builder::new().name("reads".into()).spawn(run).or(Err(RpcError::OVERLOADED))?;

    let mut value = None;
    loop {
        let (resume, steps) = (resume.clone(), steps.clone());
        let step = workers.execute(move |_| resume.send(value).ok().and_then(|()| steps.recv().ok())).await?;
        value = match step.ok_or_else(|| RpcError::Internal("the request caused a panic".into()))? {
            Step::Missed((chain, key)) => Some(base.read(chain, key).await?),
            Step::Finished(result, state) => return Ok((result, *state)),
        };
        hold(size_of::<(ChainKey, Value)>())?;
    }
}
