//! A locked file that names a running node's process. The lock dies with the process, so it is never stale.

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs::{self, File, TryLockError},
    io::{ErrorKind, Write},
    path::Path,
    time::{Duration, Instant},
};

/// How long a killed process may take to let go of its lock.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);

/// Claims the lock for as long as the returned file is open.
pub fn acquire(path: &Path) -> Result<File> {
    fs::create_dir_all(path.parent().context("a lock has a folder")?)?;
    let mut file = File::options().create(true).truncate(false).write(true).open(path)?;
    let deadline = Instant::now() + EXIT_PATIENCE;
    while !try_lock(&file)? {
        if Instant::now() > deadline {
            bail!("it is already running, as process {}", fs::read_to_string(path)?);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    file.set_len(0)?;
    file.write_all(std::process::id().to_string().as_bytes())?;
    Ok(file)
}

/// The process that holds the lock.
pub fn holder(path: &Path) -> Result<Option<i32>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => Ok(if try_lock(&file?)? { None } else { Some(fs::read_to_string(path)?.parse()?) }),
    }
}

/// Kills the process that holds the lock, if any, and waits until it is gone.
pub fn kill_holder(path: &Path) -> Result<()> {
    if let Some(pid) = holder(path)?.and_then(Pid::from_raw) {
        kill_process(pid, Signal::KILL)?;
        File::open(path)?.lock()?;
    }
    Ok(())
}

fn try_lock(file: &File) -> std::io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
