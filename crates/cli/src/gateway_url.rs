//! The value of a `--gateway` flag.

use url::Url;

/// Commands add `/chain/<n>` themselves, so the URL may have no path but a proxy's prefix.
pub fn parse(text: &str) -> Result<String, String> {
    if !Url::parse(text).is_ok_and(|url| ["http", "https"].contains(&url.scheme())) {
        return Err("it must be a URL such as http://127.0.0.1:8545".into());
    }
    let url = text.trim_end_matches('/');
    let of_chain = url.rsplit_once("/chain/").filter(|(_, chain)| chain.parse::<u8>().is_ok());
    match of_chain.map(|(base, _)| base).or(url.strip_suffix("/any")) {
        Some(base) => Err(format!("give the gateway's base URL, {base}")),
        None => Ok(url.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn only_a_base_url_is_taken() {
        assert_eq!(parse("http://gateway:8545/").unwrap(), "http://gateway:8545");
        assert_eq!(parse("https://gateway/key").unwrap(), "https://gateway/key");
        for url in ["http://gateway:8545/chain/7", "http://gateway:8545/any/"] {
            assert_eq!(parse(url).unwrap_err(), "give the gateway's base URL, http://gateway:8545");
        }
        for url in ["127.0.0.1:8545", "localhost:8545", "ws://gateway", ""] {
            assert!(parse(url).unwrap_err().starts_with("it must be a URL"), "{url}");
        }
    }
}
