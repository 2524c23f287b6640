//! `revoked.json`. Releases before 0.5.0 wrote a bare list.

use crate::files;
use anyhow::{Result, ensure};
use flotilla_net::Revocations;
use serde::{Deserialize, Serialize};
use std::path::Path;

const FORMAT: &str = "revocations/1";

#[derive(Serialize, Deserialize)]
pub struct Labelled {
    /// It is text, so no release takes it for a node's generation.
    format: String,
    revoked: Revocations,
}

pub fn contents(revoked: Revocations) -> Labelled {
    Labelled { format: FORMAT.into(), revoked }
}

/// A missing file revokes nothing.
pub fn read_revocations(path: &Path) -> Result<Revocations> {
    if !path.exists() {
        return Ok(Revocations::default());
    }
    let json: serde_json::Value = files::read_json(path)?;
    let Some(format) = json["format"].as_str() else { return files::read_json(path) };
    ensure!(
        format == FORMAT,
        "{} has the format {format:?}, and this release reads {FORMAT:?}",
        path.display()
    );
    Ok(files::read_json::<Labelled>(path)?.revoked)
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
        let refusal = read(r#"{"format":"revocations/2","revoked":[]}"#).unwrap_err().to_string();
        assert!(refusal.contains(r#"has the format "revocations/2""#), "{refusal}");
    }
}
