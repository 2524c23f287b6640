//! How dumps and `alloc` files write their values.

use alloy_primitives::{Address, U256, hex};
use serde::Deserialize;
use serde_json::Value;
use std::str::FromStr;

/// Hex with `0x`, or else decimal.
#[derive(Default, Deserialize)]
#[serde(try_from = "Value")]
pub struct Balance(pub U256);

impl TryFrom<Value> for Balance {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let Value::String(text) = &value else {
            let advice =
                "unless it is a whole number below 2^64, write the wei in quotes, as decimal or 0x hex";
            return value
                .as_u64()
                .map(|wei| Self(U256::from(wei)))
                .ok_or(format!("{value} is no exact balance: {advice}"));
        };
        let (digits, radix) = text.strip_prefix("0x").map_or((text.as_str(), 10), |hex| (hex, 16));
        let has_digits = digits.starts_with(|first: char| first.is_digit(radix));
        let wei = U256::from_str_radix(digits, radix.into()).ok().filter(|_| has_digits);
        wei.map(Self).ok_or(format!("{value} is not a decimal or 0x hex number below 2^256"))
    }
}

/// Storage is hex with or without `0x`, as in geth.
#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct HexWord(pub U256);

impl FromStr for HexWord {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // One thread reads every word of a dump, and this is several times faster than `from_str_radix`.
        let digits = text.strip_prefix("0x").unwrap_or(text).trim_start_matches('0').as_bytes();
        let (mut padded, wrong) = ([b'0'; 64], || format!("{text:?} is not hex of at most 32 bytes"));
        padded[64usize.checked_sub(digits.len()).ok_or_else(wrong)?..].copy_from_slice(digits);
        hex::decode_to_array::<_, 32>(padded).map(|word| Self(U256::from_be_bytes(word))).map_err(|_| wrong())
    }
}

impl TryFrom<String> for HexWord {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Holder(pub Address);

impl TryFrom<String> for Holder {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let address: Address = text.parse().map_err(|_| format!("{text:?} is not an address"))?;
        let digits = &text[text.len() - 40..];
        let has_checksum = digits.contains(char::is_uppercase) && digits.contains(char::is_lowercase);
        if has_checksum && !address.to_string().ends_with(digits) {
            return Err(format!("{text} has a wrong checksum, so it may be mistyped"));
        }
        Ok(Self(address))
    }
}

/// Whether a word of storage would be another number in decimal. One of 64 digits is plainly hex.
pub fn is_ambiguous(word: &str) -> bool {
    word.len() != 64 && word.parse::<f64>().is_ok_and(|it| it >= 10.0)
}

/// Whether a key of a file's top level, other than `alloc` or `accounts`, seems to be meant for accounts.
pub fn holds_accounts(key: &str) -> bool {
    let is_misspelt = ["alloc", "accounts"].iter().any(|it| key != *it && key.eq_ignore_ascii_case(it));
    key.starts_with("0x") || key.parse::<Address>().is_ok() || is_misspelt
}
