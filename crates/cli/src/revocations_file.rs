//! `revoked.json`. A node's names its network, since another may be given the same data directory. Releases before
//! 0.5.0 wrote a bare list.

use crate::{cluster_dir::REVOCATIONS_FILE, files, roster_file};
use alloy_primitives::B256;
use anyhow::{Result, ensure};
use flotilla_net::Revocations;
use serde::{Deserialize, Serialize};
use std::path::Path;

const FORMAT: &str = "revocations/1";
const FORMAT_WITH_NETWORK: &str = "revocations/2";

#[derive(Serialize, Deserialize)]
pub struct Labelled {
    /// It is text, so no release takes it for a node's generation.
    format: String,
    /// The hash of its genesis.
    #[serde(skip_serializing_if = "Option::is_none")]
    network: Option<B256>,
    revoked: Revocations,
}

pub fn contents(revoked: Revocations) -> Labelled {
    Labelled { format: FORMAT.into(), network: None, revoked }
}

impl Labelled {
    pub fn of(self, network: B256) -> Self {
        Self { format: FORMAT_WITH_NETWORK.into(), network: Some(network), ..self }
    }
}

/// A missing file revokes nothing.
fn read(path: &Path) -> Result<Labelled> {
    if !path.exists() {
        return Ok(contents(Revocations::default()));
    }
    let json: serde_json::Value = files::read_json(path)?;
    let Some(format) = json["format"].as_str() else { return files::read_json(path).map(contents) };
    ensure!(
        [FORMAT, FORMAT_WITH_NETWORK].contains(&format),
        "{} has the format {format:?}, and this release reads up to {FORMAT_WITH_NETWORK:?}",
        path.display()
    );
    files::read_json(path)
}

pub fn read_revocations(path: &Path) -> Result<Revocations> {
    Ok(read(path)?.revoked)
}

/// What a node has seen revoked in this network. An earlier release's list is of the network that its roster names.
pub fn remembered(data_dir: &Path, network: B256) -> Result<Revocations> {
    let list = read(&data_dir.join(REVOCATIONS_FILE))?;
    let is_own = list.network.or_else(|| roster_file::network_in(data_dir)).is_none_or(|its| its == network);
    Ok(if is_own { list.revoked } else { Revocations::default() })
}

/// Names the network in an earlier release's list. This must come before the node writes its roster.
///
/// With no roster, nothing shows whose the list is. It may then revoke only what the operator's `known` list does.
pub fn migrate(data_dir: &Path, network: B256, known: &Revocations) -> Result<()> {
    let path = data_dir.join(REVOCATIONS_FILE);
    let list = read(&path)?;
    if list.network.is_none() && path.exists() {
        let named = roster_file::network_in(data_dir);
        ensure!(
            named.is_some() || known.covers(&list.revoked),
            "{} revokes keys, and does not say for which network. If this directory has always been this network's, copy the \
             newest {REVOCATIONS_FILE} to beside config.toml. If not, empty the directory",
            path.display()
        );
        files::write_json(&path, &list.of(named.unwrap_or(network)))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_are_read_and_a_later_one_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let (path, revoked) = (dir.path().join("list"), Revocations([("format".into(), 2)].into()));
        let read = |text: &str| files::write(&path, text).and_then(|()| read_revocations(&path));
        let labelled = r#"{"format":"revocations/1","revoked":{"format":2}}"#;
        assert_eq!(serde_json::to_string(&contents(revoked.clone())).unwrap(), labelled);
        for text in [r#"{"format":2}"#, labelled] {
            assert_eq!(read(text).unwrap(), revoked);
        }
        let refusal = read(r#"{"format":"revocations/3","revoked":[]}"#).unwrap_err().to_string();
        assert!(refusal.contains(r#"has the format "revocations/3""#), "{refusal}");
    }

    #[test]
    fn a_nodes_list_counts_only_in_the_network_that_it_or_its_roster_names() {
        let ([first, second], revoked) =
            ([1, 2].map(B256::repeat_byte), Revocations([("builder-1".into(), 1)].into()));
        let roster = |network| {
            format!(
                r#"{{"format":"roster/1","network":"{network}","hints":{{"entries":{{}},"voters":{{}}}}}}"#
            )
        };
        for (has_roster, starts_in) in [(false, first), (true, first), (true, second)] {
            let dir = tempfile::tempdir().unwrap();
            let keep_roster =
                |network| files::write(&dir.path().join("roster.json"), roster(network)).unwrap();
            files::write_json(&dir.path().join(REVOCATIONS_FILE), &revoked).unwrap();
            has_roster.then(|| keep_roster(first));
            assert_eq!(remembered(dir.path(), second).unwrap() == revoked, !has_roster);
            assert_eq!(migrate(dir.path(), starts_in, &Revocations::default()).is_ok(), has_roster);
            migrate(dir.path(), starts_in, &revoked).unwrap();
            keep_roster(second);
            assert_eq!(remembered(dir.path(), first).unwrap(), revoked);
            assert_eq!(remembered(dir.path(), second).unwrap(), Revocations::default());
        }
    }
}
