//! Keeps a builder's notices for the next process in its data directory, which no standby may be there to spare.
//!
//! They need only outlive the process, so nothing is synced. Each file holds little-endian prints, and damage to one
//! can only add or omit a trial.

use super::notice::{GENERATION, Print};
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Instant,
};

/// The newest generation is first.
const FILES: [&str; 2] = ["notices", "notices.old"];

pub struct Notebook {
    paths: [PathBuf; 2],
    file: File,
    since: Instant,
}

impl Notebook {
    /// Also gives what earlier processes wrote.
    pub fn open(dir: &Path, now: Instant) -> io::Result<(Self, Vec<Print>)> {
        let (paths, mut prints) = (FILES.map(|name| dir.join(name)), Vec::new());
        let mut read = |path| {
            let (file, bytes) = (File::options().append(true).create(true).open(path)?, fs::read(path)?);
            let (whole, torn) = bytes.as_chunks();
            prints.extend(whole.iter().copied().map(Print::from_le_bytes));
            file.set_len((bytes.len() - torn.len()) as u64).map(|()| file)
        };
        let (file, _) = (read(&paths[0])?, read(&paths[1])?);
        Ok((Self { paths, file, since: now }, prints))
    }

    pub fn write(&mut self, prints: &[u8], now: Instant) -> io::Result<()> {
        if now >= self.since + GENERATION {
            self.since = now;
            // Replacing a file would make ext4 write the new one out first.
            let aged = fs::remove_file(&self.paths[1]).and(fs::rename(&self.paths[0], &self.paths[1]));
            self.file = File::create(&self.paths[0])?;
            return self.file.write_all(prints).and(aged);
        }
        self.file.write_all(prints)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_processes_read_the_last_two_generations_even_after_a_torn_write() {
        let (dir, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let open = || Notebook::open(dir.path(), start).unwrap();
        let mut notebook = open().0;
        (0..3).for_each(|age| {
            notebook.write(&Print::from(age).to_le_bytes(), start + GENERATION * age).unwrap()
        });
        notebook.write(&[9; 3], start).unwrap();
        open().0.write(&Print::to_le_bytes(3), start).unwrap();
        assert_eq!(open().1, [2, 3, 1]);
    }
}
