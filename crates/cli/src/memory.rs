//! How much memory this process may count on. A container or a service may be limited to far less than its machine has.

use std::{fs::read_to_string, path::Path};

/// The machine, or a control group that the process is in. In bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Budget {
    pub limit: u64,
    /// By all of its processes, apart from files that the kernel caches.
    pub used: u64,
}

/// Every budget that binds this process. There are none where there is no `/proc`.
pub fn budgets() -> Vec<Budget> {
    budgets_under(Path::new("/"))
}

/// This process's resident memory, apart from files.
pub fn resident() -> Option<u64> {
    Some(field(Path::new("/proc/self/status"), "RssAnon:")? << 10)
}

fn budgets_under(root: &Path) -> Vec<Budget> {
    let bytes = |name| Some(field(&root.join("proc/meminfo"), name)? << 10);
    let machine = bytes("MemTotal:").zip(bytes("MemAvailable:"));
    let machine = machine.map(|(limit, available)| Budget { limit, used: limit.saturating_sub(available) });
    let groups = read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let groups = groups.lines().flat_map(|line| of_groups(&root.join("sys/fs/cgroup"), line));
    machine.into_iter().chain(groups).collect()
}

/// Of the group that a line of `/proc/self/cgroup` names, and of those above it. A container may see only the top one.
fn of_groups(mount: &Path, line: &str) -> Vec<Budget> {
    let (group, mount, limit, used) = match Vec::from_iter(line.splitn(3, ':'))[..] {
        [_, "", group] => (group, mount.to_owned(), "memory.max", "anon "),
        [_, "memory", group] => (group, mount.join("memory"), "memory.limit_in_bytes", "total_rss "),
        _ => return Vec::new(),
    };
    let budget = |dir: &Path| {
        let limit = field(&dir.join(limit), "")?;
        Some(Budget { limit, used: field(&dir.join("memory.stat"), used)? })
    };
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(|dir| budget(&mount.join(dir))).collect()
}

/// The number after `name` on the first line that starts with it.
fn field(file: &Path, name: &str) -> Option<u64> {
    let text = read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn budgets_of(files: &[(&str, &str)]) -> Vec<(u64, u64)> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            std::fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(name), text).unwrap();
        }
        budgets_under(root.path()).iter().map(|budget| (budget.limit, budget.used)).collect()
    }

    #[test]
    fn a_service_is_bound_by_its_machine_and_by_each_limited_group_above_it() {
        let files = [
            ("proc/meminfo", "MemTotal:  8 kB\nMemFree:  1 kB\nMemAvailable:  5 kB\n"),
            ("proc/self/cgroup", "0::/slice/node\n"),
            ("sys/fs/cgroup/slice/node/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/node/memory.stat", "anon 10\n"),
            ("sys/fs/cgroup/slice/memory.max", "900\n"),
            ("sys/fs/cgroup/slice/memory.stat", "anon_thp 1\nanon 200\nfile 600\n"),
        ];
        assert_eq!(budgets_of(&files), [(8 << 10, 3 << 10), (900, 200)]);
        assert_eq!(budgets_of(&[]), []);
    }

    #[test]
    fn an_older_kernels_container_sees_its_own_group_at_the_top() {
        let files = [
            ("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/1f\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "900\n"),
            ("sys/fs/cgroup/memory/memory.stat", "rss 7\ntotal_rss 200\n"),
        ];
        assert_eq!(budgets_of(&files), [(900, 200)]);
    }
}
