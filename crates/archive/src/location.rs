//! An archive's URL: `file:///DIR` or `s3://BUCKET/PREFIX`.
//!
//! Both take the options `id` and `redundant`. S3 also takes `endpoint` and `region`.

use crate::ArchiveError;
use object_store::path::Path;
use std::{env, path::PathBuf};
use url::Url;

/// The keys to an S3-compatible store.
pub struct S3Keys {
    pub id: String,
    pub secret: String,
    /// Comes with temporary keys.
    pub token: Option<String>,
}

impl S3Keys {
    pub fn from_env() -> Option<Self> {
        Some(Self {
            id: env::var("AWS_ACCESS_KEY_ID").ok()?,
            secret: env::var("AWS_SECRET_ACCESS_KEY").ok()?,
            token: env::var("AWS_SESSION_TOKEN").ok().filter(|token| !token.is_empty()),
        })
    }
}

#[derive(Clone, Debug)]
pub struct Location {
    /// The URL as it was written, less its id.
    pub name: String,
    pub id: Option<String>,
    /// The operator's word that the store outlives the loss of a disk.
    pub is_redundant: bool,
    pub(crate) place: Place,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Place {
    Directory(PathBuf),
    Bucket(BucketAddress),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct BucketAddress {
    pub name: String,
    pub root: Path,
    pub endpoint: Option<String>,
    pub region: Option<String>,
}

pub(crate) fn is_id(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl Location {
    /// Contacts nothing.
    pub fn parse(url: &str) -> Result<Self, ArchiveError> {
        let unusable = |cause: &dyn std::fmt::Display| ArchiveError::Url(format!("{url}: {cause}"));
        let no_scheme = || unusable(&"it must start with file:// or s3://");
        let parsed = Url::parse(url).map_err(|error| match error {
            url::ParseError::RelativeUrlWithoutBase => no_scheme(),
            error => unusable(&error),
        })?;
        let mut place = match parsed.scheme() {
            _ if parsed.fragment().is_some() => return Err(unusable(&"write # as %23")),
            "file" => {
                Place::Directory(parsed.to_file_path().map_err(|()| unusable(&"it must be file:///DIR"))?)
            }
            "s3" => {
                let name = parsed.host_str().ok_or_else(|| unusable(&"it names no bucket"))?.into();
                let folders = Vec::from_iter(parsed.path().split('/').filter(|folder| !folder.is_empty()));
                let root = Path::from_url_path(folders.join("/")).map_err(|error| unusable(&error))?;
                Place::Bucket(BucketAddress { name, root, endpoint: None, region: None })
            }
            _ => return Err(no_scheme()),
        };
        let (mut id, mut is_redundant) = (None, false);
        for (option, value) in parsed.query_pairs() {
            match (&*option, &mut place) {
                ("id", _) if is_id(&value) => id = Some(value.into()),
                ("id", _) => return Err(unusable(&"an id has 32 hex digits")),
                ("redundant", _) => {
                    is_redundant = value.parse().map_err(|_| unusable(&"redundant is true or false"))?;
                }
                ("endpoint", Place::Bucket(bucket)) => {
                    Url::parse(&value)
                        .ok()
                        .filter(|endpoint| matches!(endpoint.scheme(), "http" | "https"))
                        .ok_or_else(|| unusable(&"an endpoint is an http:// or https:// URL"))?;
                    bucket.endpoint = Some(value.into());
                }
                ("region", Place::Bucket(bucket)) => bucket.region = Some(value.into()),
                _ => {
                    return Err(unusable(
                        &"the options are id and redundant, and for S3 endpoint and region",
                    ));
                }
            }
        }
        let (path, options) = url.split_once('?').unwrap_or((url, ""));
        let options = options.split('&').filter(|option| !option.is_empty() && !option.starts_with("id="));
        Ok(Self { name: options.fold(path.into(), with_option), id, is_redundant, place })
    }

    pub fn parse_all(urls: &[String]) -> Result<Vec<Self>, ArchiveError> {
        urls.iter().map(|url| Self::parse(url)).collect()
    }

    pub fn url_with_id(&self, id: &str) -> String {
        with_option(self.name.clone(), &format!("id={id}"))
    }

    pub fn is_same_place(&self, other: &Self) -> bool {
        self.place == other.place
    }

    pub fn directory(&self) -> Option<&std::path::Path> {
        match &self.place {
            Place::Directory(path) => Some(path),
            Place::Bucket(_) => None,
        }
    }
}

/// Two names for one archive would pass for two copies.
pub fn check_distinct(archives: &[Location]) -> Result<(), ArchiveError> {
    match archives {
        [first, second] if first.is_same_place(second) || first.id.is_some() && first.id == second.id => {
            Err(ArchiveError::SameArchive(first.name.clone(), second.name.clone()))
        }
        _ => Ok(()),
    }
}

fn with_option(url: String, option: &str) -> String {
    format!("{url}{}{option}", if url.contains('?') { '&' } else { '?' })
}

#[cfg(test)]
mod tests {
    use super::Location;

    #[test]
    fn a_bare_path_is_told_which_schemes_there_are() {
        let error = Location::parse("/mnt/a").err().unwrap().to_string();
        assert!(error.ends_with("/mnt/a: it must start with file:// or s3://"), "{error}");
    }
}
