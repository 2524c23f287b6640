//! Reading and writing the JSON and TOML files that people edit. Errors name the file and the place.

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::{fs, io::Write, os::unix::fs::PermissionsExt, path::Path};

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    let text = String::from_utf8(read(path)?).with_context(|| format!("{} is not UTF-8", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| path.display().to_string())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text(path)?;
    let (mut json, name) = (serde_json::Deserializer::from_str(&text), || path.display().to_string());
    let value = serde_path_to_error::deserialize(&mut json).with_context(name)?;
    json.end().with_context(name)?;
    Ok(value)
}

/// Replaces a file in one step and syncs it. Only its owner can read it, since some hold keys.
pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    write_with_mode(path, contents.as_ref(), 0o600)
}

fn write_with_mode(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let replace = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        fs::create_dir_all(folder)?;
        let mut file =
            tempfile::Builder::new().permissions(fs::Permissions::from_mode(mode)).tempfile_in(folder)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(folder)?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, serde_json::to_string_pretty(value)? + "\n")
}

/// For another user's program to read.
pub fn publish_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_with_mode(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes(), 0o644)
}

/// For a node, which a full disk must not stop.
pub async fn keep_json(path: std::path::PathBuf, value: impl Serialize + Send + 'static) {
    if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_json(&path, &value)).await {
        tracing::error!("{error:#}");
    }
}
