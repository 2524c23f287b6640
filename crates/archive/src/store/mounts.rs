//! Notices that a directory's mount was replaced. It asks only the kernel's table, since a look at the directory may hang.

use parking_lot::Mutex;
use std::{
    fs,
    path::{Path, PathBuf},
    sync::OnceLock,
};

pub const TABLE: &str = "/proc/self/mountinfo";

pub struct Mounts {
    table: PathBuf,
    directory: PathBuf,
    /// With no symbolic links, as the table has its mount points.
    resolved: OnceLock<PathBuf>,
    last_table: Mutex<String>,
}

impl Mounts {
    pub fn new(table: PathBuf, directory: PathBuf) -> Self {
        Self {
            last_table: read(&table).unwrap_or_default().into(),
            table,
            directory,
            resolved: OnceLock::new(),
        }
    }

    /// This may hang, until it has once succeeded.
    pub fn resolve(&self) {
        if self.resolved.get().is_none()
            && let Ok(resolved) = self.directory.canonicalize()
        {
            _ = self.resolved.set(resolved);
        }
    }

    /// Whether the mounts on the way to the directory have changed since it was last asked.
    pub fn have_changed(&self) -> bool {
        let (mut last, directory) = (self.last_table.lock(), self.resolved.get().unwrap_or(&self.directory));
        let Some(now) = read(&self.table) else { return false };
        let before = std::mem::replace(&mut *last, now);
        ids(&before, directory) != ids(&last, directory)
    }
}

fn read(table: &Path) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(table).ok()?).into())
}

/// A line starts with a mount's id, and its fifth field is the mount point, with octal escapes. See proc(5).
fn ids<'t>(table: &'t str, directory: &Path) -> Vec<&'t str> {
    let escape = |path: String, byte: &u8| path.replace(char::from(*byte), &format!("\\{byte:03o}"));
    let directory = PathBuf::from(b"\\ \t\n".iter().fold(directory.to_string_lossy().into(), escape));
    let id = |line: &'t str| {
        let mut fields = line.split(' ');
        fields.next().filter(|_| fields.nth(3).is_some_and(|point| directory.starts_with(point)))
    };
    table.lines().filter_map(id).collect()
}
