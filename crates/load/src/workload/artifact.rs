//! Compiled contracts, as Foundry and Hardhat write them.

use alloy_json_abi::{Function, JsonAbi};
use alloy_primitives::{Address, hex};
use serde::Deserialize;
use std::{collections::BTreeMap, fs, io, path::Path};

const MAX_FILE_BYTES: u64 = 64 << 20;

pub struct Artifact {
    pub abi: JsonAbi,
    code: Code,
}

/// By source file, then by library.
type Links = BTreeMap<String, BTreeMap<String, Vec<Link>>>;

#[derive(Deserialize)]
struct Link {
    start: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Code {
    /// Hexadecimal, with placeholders for libraries.
    object: String,
    #[serde(default)]
    link_references: Links,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`bytecode` must be hexadecimal text, or have that as its `object`")]
enum Bytecode {
    Hardhat(String),
    Foundry(Code),
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", expecting = "an artifact with `abi` and `bytecode`")]
struct File {
    abi: JsonAbi,
    bytecode: Bytecode,
    #[serde(default)]
    link_references: Links,
}

impl Artifact {
    pub fn read(path: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(path)?;
        if !metadata.is_file() || metadata.len() > MAX_FILE_BYTES {
            return Err(io::Error::other("it must be a file of at most 64 MiB"));
        }
        let file: File = serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?;
        let code = match file.bytecode {
            Bytecode::Hardhat(object) => Code { object, link_references: file.link_references },
            Bytecode::Foundry(code) => code,
        };
        Ok(Self { abi: file.abi, code })
    }

    /// The init code, linked to the libraries that `address_of` knows by name.
    pub fn init_code(&self, address_of: impl Fn(&str) -> Option<Address>) -> Result<Vec<u8>, String> {
        let mut digits = self.code.object.trim_start_matches("0x").as_bytes().to_vec();
        for (library, links) in self.code.link_references.values().flatten() {
            let address = address_of(library)
                .ok_or_else(|| format!("it links to a library; add a [[contract]] named {library:?}"))?;
            for link in links {
                let place =
                    digits.get_mut(link.start.saturating_mul(2)..).and_then(|rest| rest.get_mut(..40));
                place
                    .ok_or("a link lies outside `bytecode`")?
                    .copy_from_slice(hex::encode(address).as_bytes());
            }
        }
        if digits.is_empty() {
            return Err("`bytecode` is empty, as for an interface or an abstract contract".into());
        }
        hex::decode(digits).map_err(|error| format!("`bytecode`: {error}"))
    }

    /// The signature of the function that `text` names, with or without its parameters.
    pub fn signature(&self, text: &str) -> Result<String, String> {
        let name = text.split('(').next().unwrap_or(text).trim();
        let overloads: Vec<String> =
            self.abi.function(name).into_iter().flatten().map(Function::signature).collect();
        if text.contains('(') {
            let parsed = Function::parse(text.trim());
            let signature = parsed.map_err(|_| format!("{text:?} is no function signature"))?.signature();
            // A proxy's ABI lists none of the functions that it forwards.
            if overloads.contains(&signature) || (overloads.is_empty() && self.abi.fallback.is_some()) {
                return Ok(signature);
            }
        } else if let [only] = &overloads[..] {
            return Ok(only.clone());
        }
        Err(match &overloads[..] {
            [] => format!("the artifact has no function {name:?}"),
            _ => format!("{text:?} is not among the artifact's: {}", overloads.join(", ")),
        })
    }
}
