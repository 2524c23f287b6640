//! JSON-RPC 2.0 envelopes. Requests are parsed in place, and replies are built round finished JSON.

use crate::{
    error::RpcError,
    limits,
    receipt::HomeReceipt,
    render::{self, Json},
};
use alloy_primitives::{Bytes, hex};
use alloy_rpc_types_eth::ValueOrArray;
use flotilla_protocol::Chain;
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeOwned, Error as _},
};
use serde_json::{Value, from_value, value::RawValue};
use std::borrow::Cow;

/// No method takes more.
const MOST_ARGUMENTS: usize = 4;
const REPLY_START: &str = r#"{"jsonrpc":"2.0","id":"#;

/// The body of an HTTP request, or one WebSocket message.
pub enum Message<'a> {
    Single(Call<'a>),
    Batch(Vec<&'a str>),
}

#[derive(Deserialize)]
pub struct Call<'a> {
    /// It may be left out, but must not name another version.
    #[serde(default, rename = "jsonrpc")]
    _version: Option<Version>,
    /// Absent from a notification, which gets no reply. `null` is an id like any other.
    #[serde(default, borrow, deserialize_with = "present")]
    pub id: Option<&'a RawValue>,
    #[serde(borrow)]
    pub method: Cow<'a, str>,
    #[serde(default, borrow)]
    pub params: Option<&'a RawValue>,
    /// The chain of the client's URL. It counts only in a call that another gateway has passed on.
    #[serde(default, rename = "flotillaChain")]
    pub chain: Option<Chain>,
    /// The bytes that the earlier polls of its batch gave.
    #[serde(skip)]
    pub polled: usize,
}

#[derive(Deserialize)]
enum Version {
    #[serde(rename = "2.0")]
    Two,
}

fn present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// What is not a request, with its id if that could be read.
pub struct Invalid<'a> {
    id: &'a RawValue,
    error: RpcError,
}

impl Invalid<'_> {
    pub fn reply(self) -> Json {
        reply(self.id, Err(self.error))
    }
}

impl From<RpcError> for Invalid<'_> {
    fn from(error: RpcError) -> Self {
        Self { id: RawValue::NULL, error }
    }
}

impl<'a> Message<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Invalid<'a>> {
        let text = str::from_utf8(bytes).map_err(|_| RpcError::Parse)?;
        if !text.trim_start().starts_with('[') {
            return Call::parse(text).map(Self::Single);
        }
        let calls: Vec<&RawValue> = serde_json::from_str(text).map_err(|_| RpcError::Parse)?;
        let cause = match calls.len() {
            0 => "empty batch".into(),
            1..=limits::BATCH_CALLS => {
                return Ok(Self::Batch(calls.into_iter().map(RawValue::get).collect()));
            }
            _ => format!("batch too large: at most {} calls", limits::BATCH_CALLS),
        };
        Err(RpcError::InvalidRequest(cause).into())
    }
}

impl<'a> Call<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Invalid<'a>> {
        #[derive(Deserialize)]
        struct OnlyId<'a> {
            #[serde(borrow)]
            id: &'a RawValue,
        }
        // Serde would also fill a struct from an array.
        let is_object = text.trim_start().starts_with('{');
        let is_id = |id: &RawValue| !id.get().starts_with(['[', '{', 't', 'f']);
        if let Ok(call) = serde_json::from_str::<Self>(text)
            && is_object
            && call.id.is_none_or(is_id)
        {
            return Ok(call);
        }
        serde_json::from_str::<&RawValue>(text).map_err(|_| RpcError::Parse)?;
        let id = serde_json::from_str(text).ok().map(|OnlyId { id }| id).filter(|id| is_object && is_id(id));
        Err(Invalid {
            id: id.unwrap_or(RawValue::NULL),
            error: RpcError::InvalidRequest("invalid request".into()),
        })
    }
}

pub fn reply(id: &RawValue, result: Result<Json, RpcError>) -> Json {
    reply_to(id.get(), result)
}

/// The same, given the id's JSON.
pub fn reply_to(id: &str, result: Result<Json, RpcError>) -> Json {
    let (field, json) = match result {
        Ok(json) => (r#","result":"#, json),
        Err(error) => (r#","error":"#, error.into_json()),
    };
    json.enclosed(&[REPLY_START, id, field], "}")
}

/// The same for a send's receipt, which is written in its place.
pub fn receipt_reply(id: &str, receipt: &HomeReceipt) -> Json {
    render::enclosed_receipt(receipt.view(), &[REPLY_START, id, r#","result":"#], "}")
}

/// The same for a short error that many replies share.
pub fn error_reply(id: &str, error: &Json) -> Json {
    [REPLY_START, id, r#","error":"#, error.start(), "}"].concat().into()
}

/// The reply to a request whose id could not be read.
pub fn rejection(error: RpcError) -> Json {
    reply(RawValue::NULL, Err(error))
}

pub fn notification(subscription: &str, result: Json) -> Json {
    let start = r#"{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"#;
    result.enclosed(&[start, subscription, r#","result":"#], "}}")
}

/// A client's call, as one gateway passes it on to another.
pub fn relay(id: u64, chain: Option<Chain>, method: &str, params: Option<&str>) -> String {
    let (chain, method, params) = (Json::of(&chain), Json::of(&method), params.unwrap_or("null"));
    format!(r#"{{"id":{id},"flotillaChain":{chain},"method":{method},"params":{params}}}"#)
}

/// What comes back.
pub enum Relayed {
    Reply { id: u64, result: Result<Json, RpcError> },
    Notification(Json),
}

impl Relayed {
    /// [`reply`] wrote it, so only its start need be read.
    /// The id of the reply that starts so.
    pub fn id_in(start: &str) -> Option<u64> {
        start.strip_prefix(REPLY_START)?.split_once(',')?.0.parse().ok()
    }

    pub fn parse(text: Json) -> Self {
        let envelope = |start: &str| {
            let (field, rest) = start.strip_prefix(REPLY_START)?.split_once(',')?.1.split_once(':')?;
            Some((Self::id_in(start)?, field == r#""result""#, start.len() - rest.len()))
        };
        match envelope(text.start()) {
            Some((id, true, start)) => Self::Reply { id, result: Ok(text.unwrapped(start)) },
            Some((id, false, start)) => {
                Self::Reply { id, result: Err(RpcError::Relayed(text.unwrapped(start).into())) }
            }
            None => Self::Notification(text),
        }
    }
}

/// The most that arguments can take once they are parsed. An empty object or a digit can become a large struct.
pub fn parsed_bytes(params: &str) -> usize {
    let count = |byte| memchr::memchr_iter(byte, params.as_bytes()).count();
    2 * params.len() + 1_024 * count(b'{') + 256 * count(b',')
}

/// A call's positional arguments.
pub struct Params<'a>(Vec<&'a RawValue>);

/// The arguments' one byte string, if they are written in the plainest way. A send is mostly that, and this reads it
/// once where [`Params`] would three times.
pub fn only_bytes(params: Option<&str>) -> Option<Bytes> {
    let digits = params?.strip_prefix("[\"")?.strip_suffix("\"]")?;
    hex::decode(digits).ok().map(Bytes::from)
}

impl<'a> Params<'a> {
    pub fn parse(params: Option<&'a str>) -> Result<Self, RpcError> {
        let parsed = params.map_or(Ok(Vec::new()), serde_json::from_str::<Vec<&RawValue>>);
        let mut list = parsed.map_err(|_| RpcError::invalid_params("non-array args"))?;
        // The list can take several times the memory of its text, and one surplus argument tells as much as all.
        if list.len() > MOST_ARGUMENTS {
            let (read, surplus) = list.split_at(MOST_ARGUMENTS);
            list = read.iter().chain(surplus.iter().find(|json| json.get() != "null")).copied().collect();
        }
        Ok(Self(list))
    }

    /// Refuses arguments past the first `count`, which would be ignored. `null` counts as absent.
    pub fn at_most(&self, count: usize) -> Result<(), RpcError> {
        if self.0.iter().skip(count).any(|json| json.get() != "null") {
            return Err(RpcError::InvalidParams(format!("too many arguments, want at most {count}")));
        }
        Ok(())
    }

    /// `None` if the argument is missing or `null`.
    pub fn optional<T: Deserialize<'a>>(&self, index: usize) -> Result<Option<T>, RpcError> {
        let parsed = self.0.get(index).map_or(Ok(None), |json| serde_json::from_str(json.get()));
        parsed.map_err(|error| RpcError::InvalidParams(format!("invalid argument {index}: {error}")))
    }

    pub fn required<T: Deserialize<'a>>(&self, index: usize) -> Result<T, RpcError> {
        let missing = || RpcError::InvalidParams(format!("missing value for required argument {index}"));
        self.optional(index)?.ok_or_else(missing)
    }

    pub fn or_default<T: Deserialize<'a> + Default>(&self, index: usize) -> Result<T, RpcError> {
        self.optional(index).map(Option::unwrap_or_default)
    }
}

/// A filter's field. Its error says which item is wrong and why, which [`ValueOrArray`]'s own does not.
pub fn one_or_many<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<ValueOrArray<T>>, D::Error> {
    let item = |(nth, item)| {
        from_value(item).map_err(|cause| D::Error::custom(format!("item {nth} of a list: {cause}")))
    };
    Ok(Some(match Value::deserialize(deserializer)? {
        Value::Null => return Ok(None),
        Value::Array(items) => {
            ValueOrArray::Array(items.into_iter().enumerate().map(item).collect::<Result<_, _>>()?)
        }
        one => ValueOrArray::Value(from_value(one).map_err(D::Error::custom)?),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filters_wrong_item_is_named() {
        let good = alloy_primitives::Address::ZERO.to_string();
        let read =
            one_or_many::<alloy_primitives::Address, _>(serde_json::json!([good, format!("{good}\r")]));
        assert!(read.unwrap_err().to_string().starts_with("item 1 of a list: "));
    }

    #[test]
    fn envelopes_get_the_codes_of_the_specification() {
        for (text, code) in [
            (r#"{"jsonrpc":"2.0","id":1,"method":"m"}"#, None),
            (r#"{"id":null,"method":"m"}"#, None),
            (r#"{"jsonrpc":"1.0","id":1,"method":"m"}"#, Some(-32600)),
            (r#"{"jsonrpc":2,"id":1,"method":"m"}"#, Some(-32600)),
            (r#"{"jsonrpc":"2.0","id":true,"method":"m"}"#, Some(-32600)),
            (r#"{"jsonrpc":"2.0","method":1,"params":"bar"}"#, Some(-32600)),
            (r#"{"jsonrpc":"2.0","method":1,"#, Some(-32700)),
            ("", Some(-32700)),
        ] {
            assert_eq!(
                Message::parse(text.as_bytes()).err().map(|invalid| invalid.error.code()),
                code,
                "{text}"
            );
        }
    }

    #[test]
    fn the_quick_way_to_read_bytes_agrees_or_declines() {
        for params in [r#"["0x02aB"]"#, r#"["02"]"#, r#"["0x"]"#] {
            assert_eq!(
                only_bytes(Some(params)),
                Some(Params::parse(Some(params)).unwrap().required(0).unwrap())
            );
        }
        for params in [r#"["0x02","0x03"]"#, r#"["0x2"]"#, r#"["0x0x02"]"#, r#"[ "0x02"]"#, r#"["]"#] {
            assert_eq!(only_bytes(Some(params)), None, "{params}");
        }
    }

    #[test]
    fn an_invalid_request_keeps_an_id_that_can_be_read() {
        for (text, id) in [
            (r#"{"jsonrpc":"1.0","id":7,"method":"m"}"#, "7"),
            (r#"{"id":"a"}"#, r#""a""#),
            (r#"{"id":2.5,"method":1}"#, "2.5"),
            (r#"{"id":{},"method":"m"}"#, "null"),
            (r#"{"id":7,"method":"#, "null"),
            ("[7]", "null"),
        ] {
            assert_eq!(Call::parse(text).err().unwrap().id.get(), id, "{text}");
        }
    }
}
