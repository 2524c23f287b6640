//! Signals, restarts and disk swaps for a node that runs on this machine.

use super::FaultError;
use crate::{run::blocking, workload::FaultKind};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};
use tokio::time::sleep;

const STARVED: Duration = Duration::from_millis(194);
const FED: Duration = Duration::from_millis(6);

/// A node as `cluster.json` lists it.
#[derive(Clone, Debug, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
    /// Where a restarted node's output goes.
    #[serde(default)]
    pub log: PathBuf,
}

pub struct Process<'a> {
    node: &'a LocalNode,
    pid: Pid,
}

/// Resumes the process when it is dropped, so an interrupted run leaves nothing frozen.
pub struct Paused(Pid);

impl Drop for Paused {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

impl<'a> Process<'a> {
    /// `pid` is what the node itself has just reported. The one in `cluster.json` is stale after a restart.
    pub fn find(local: &'a [LocalNode], name: &str, pid: u32) -> Result<Self, FaultError> {
        let found =
            local.iter().find(|node| node.name == name).zip(pid.try_into().ok().and_then(Pid::from_raw));
        let missing = || FaultError::Process {
            node: name.into(),
            cause: io::Error::other("it is not on this machine"),
        };
        found.map(|(node, pid)| Self { node, pid }).ok_or_else(missing)
    }

    pub fn kill(&self) -> Result<(), FaultError> {
        kill_process(self.pid, Signal::KILL).map_err(|errno| self.failure(errno.into()))
    }

    /// Returns once the node has drained and ended.
    pub async fn stop(&self) -> Result<(), FaultError> {
        kill_process(self.pid, Signal::TERM).map_err(|errno| self.failure(errno.into()))?;
        while test_kill_process(self.pid).is_ok() {
            sleep(super::AIM_INTERVAL).await;
        }
        Ok(())
    }

    /// Goes on until it is dropped.
    pub async fn starve(&self) -> Result<Infallible, FaultError> {
        loop {
            let paused = self.pause()?;
            sleep(STARVED).await;
            drop(paused);
            sleep(FED).await;
        }
    }

    pub fn pause(&self) -> Result<Paused, FaultError> {
        kill_process(self.pid, Signal::STOP).map_err(|errno| self.failure(errno.into()))?;
        Ok(Paused(self.pid))
    }

    /// Keeps a copy of the data directory, as a crash at this moment would leave it. The node is paused meanwhile.
    pub async fn copy_disk(&self) -> Result<(), FaultError> {
        let _resumes = self.pause()?;
        let (disk, copy) = self.disks();
        blocking(move || remove(&copy).and_then(|()| copy_tree(&disk, &copy)))
            .await
            .map_err(|cause| self.failure(cause))
    }

    /// Starts the killed node again, on the disk that `kind` leaves it.
    pub async fn restart(&self, kind: FaultKind) -> Result<(), FaultError> {
        let (disk, copy) = self.disks();
        let swap = move || match kind {
            FaultKind::Wipe => remove(&disk),
            FaultKind::OldDisk => remove(&disk).and_then(|()| fs::rename(copy, disk)),
            _ => Ok(()),
        };
        blocking(swap).await.and_then(|()| self.spawn()).map_err(|cause| self.failure(cause))
    }

    /// The node outlives the run. Whatever stops the cluster finds it by its lock file.
    fn spawn(&self) -> io::Result<()> {
        let (program, arguments) = self.node.command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let log = File::options().create(true).append(true).open(&self.node.log)?;
        let mut command = tokio::process::Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn().map(drop)
    }

    fn disks(&self) -> (PathBuf, PathBuf) {
        (self.node.data_dir.clone(), self.node.data_dir.with_added_extension("old"))
    }

    fn failure(&self, cause: io::Error) -> FaultError {
        FaultError::Process { node: self.node.name.clone(), cause }
    }
}

fn remove(dir: &Path) -> io::Result<()> {
    if dir.exists() { fs::remove_dir_all(dir) } else { Ok(()) }
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    if !from.exists() {
        return Ok(());
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() { copy_tree(&from, &to) } else { fs::copy(from, to).map(drop) }
    })
}
