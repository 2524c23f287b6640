//! The arguments of a call to a workload's own contract: checked against their types once, then drawn many times.

use super::Mistake;
use alloy_dyn_abi::{DynSolType, DynSolValue, Specifier};
use alloy_json_abi::{Function, Param};
use alloy_primitives::{Address, B256, I256, Selector, U256};
use rand::{Rng, RngExt, distr::Distribution};
use rand_distr::Zipf;
use toml::Value;

/// The words after `$` that are not the name of a contract.
pub(super) const VARIABLES: [&str; 6] = ["sender", "recipient", "bool", "uniform", "zipf", "sequence"];

const USER_OPERATION: &str = "(address,uint256,bytes,bytes,bytes32,uint256,bytes32,bytes,bytes)";

/// What varies from one call to the next.
pub trait Caller {
    fn sender(&self) -> Address;
    fn recipient(&mut self) -> Address;
    fn sequence(&self) -> u64;
    fn random(&mut self) -> &mut dyn Rng;
    /// An ERC-4337 operation for the called contract, signed by a user drawn as senders are.
    fn user_operation(&mut self, call_data: Vec<u8>) -> DynSolValue;
}

/// Where arguments stand, which decides what they may refer to.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub contracts: &'a dyn Fn(&str) -> Option<Address>,
    /// Genesis must be the same everywhere, so nothing in it is drawn at random.
    pub genesis: bool,
}

/// Arguments in the ABI's encoding, after a selector if they are a function's.
#[derive(Clone, Debug)]
pub struct Encoding {
    selector: Option<Selector>,
    arguments: Vec<Argument>,
}

#[derive(Clone, Debug)]
enum Argument {
    Literal(DynSolValue),
    Sender,
    Recipient,
    Bool,
    /// From `low` to `low + width`, in two's complement.
    Uniform {
        low: U256,
        width: U256,
    },
    Zipf(Zipf<f64>),
    /// Wraps after this, the largest value of its type.
    Sequence(U256),
    Array(Vec<Argument>),
    /// Or an array of fixed length, which is encoded alike.
    Tuple(Vec<Argument>),
    Encoded(Encoding),
    /// Has this as its `callData`.
    UserOperation(Encoding),
}

/// The native coin sent with a call, in wei.
#[derive(Clone, Debug)]
pub struct Amount(Argument);

impl Amount {
    pub fn new(value: Option<&Value>, scope: Scope) -> Result<Self, Mistake> {
        scope.argument("value", &DynSolType::Uint(128), value.unwrap_or(&Value::Integer(0))).map(Self)
    }

    pub fn draw(&self, caller: &mut impl Caller) -> u128 {
        self.0.draw(caller).as_uint().map_or(0, |(amount, _)| amount.to())
    }
}

impl Encoding {
    /// `signature` is a function's, or only a list of types in parentheses. Mistakes are under `args`.
    pub fn new(signature: &str, args: &[Value], scope: Scope) -> Result<Self, Mistake> {
        let bare = signature.starts_with('(');
        let function = Function::parse(&format!("{}{signature}", if bare { "f" } else { "" }))
            .map_err(|_| Mistake::new("function", format_args!("{signature:?} is no function signature")))?;
        Ok(Self {
            selector: (!bare).then(|| function.selector()),
            ..Self::of(&function.inputs, args, scope)?
        })
    }

    pub fn of(parameters: &[Param], args: &[Value], scope: Scope) -> Result<Self, Mistake> {
        let types: Result<Vec<DynSolType>, _> = parameters.iter().map(Specifier::resolve).collect();
        let types = types.map_err(|error| Mistake::new("args", error))?;
        Ok(Self { selector: None, arguments: scope.list("args", types.iter(), args)? })
    }

    pub fn draw(&self, caller: &mut impl Caller) -> Vec<u8> {
        let mut bytes = DynSolValue::Tuple(draw_all(&self.arguments, caller)).abi_encode_params();
        bytes.splice(..0, self.selector.into_iter().flatten());
        bytes
    }
}

fn draw_all(arguments: &[Argument], caller: &mut impl Caller) -> Vec<DynSolValue> {
    arguments.iter().map(|argument| argument.draw(caller)).collect()
}

impl Argument {
    fn draw(&self, caller: &mut impl Caller) -> DynSolValue {
        match self {
            Self::Literal(value) => value.clone(),
            Self::Sender => caller.sender().into(),
            Self::Recipient => caller.recipient().into(),
            Self::Bool => caller.random().random::<bool>().into(),
            Self::Uniform { low, width } => {
                let any = U256::from_limbs(caller.random().random());
                low.wrapping_add(width.checked_add(U256::ONE).map_or(any, |count| any % count)).into()
            }
            Self::Zipf(zipf) => U256::from(zipf.sample(caller.random()) as u64).into(),
            Self::Sequence(largest) => (U256::from(caller.sequence()) & *largest).into(),
            Self::Array(items) => DynSolValue::Array(draw_all(items, caller)),
            Self::Tuple(items) => DynSolValue::Tuple(draw_all(items, caller)),
            Self::Encoded(encoding) => DynSolValue::Bytes(encoding.draw(caller)),
            Self::UserOperation(encoding) => {
                let call_data = encoding.draw(caller);
                caller.user_operation(call_data)
            }
        }
    }
}

impl Scope<'_> {
    fn list<'t>(
        self,
        key: &str,
        types: impl ExactSizeIterator<Item = &'t DynSolType>,
        values: &[Value],
    ) -> Result<Vec<Argument>, Mistake> {
        if types.len() != values.len() {
            return Err(Mistake::new(key, format_args!("{} given, {} expected", values.len(), types.len())));
        }
        let one = |(index, (ty, value))| self.argument(&format!("{key}[{index}]"), ty, value);
        types.zip(values).enumerate().map(one).collect()
    }

    fn argument(self, key: &str, ty: &DynSolType, value: &Value) -> Result<Argument, Mistake> {
        use DynSolType as Type;
        let scalar = match (ty, value) {
            (Type::Array(item), Value::Array(values)) => {
                return self
                    .list(key, std::iter::repeat_n(&**item, values.len()), values)
                    .map(Argument::Array);
            }
            (Type::FixedArray(item, length), Value::Array(values)) => {
                return self.list(key, std::iter::repeat_n(&**item, *length), values).map(Argument::Tuple);
            }
            (Type::Tuple(types), Value::Array(values)) => {
                return self.list(key, types.iter(), values).map(Argument::Tuple);
            }
            (Type::Bytes, Value::Table(table)) => return self.encoded(key, table).map(Argument::Encoded),
            (Type::Tuple(_), Value::Table(table))
                if !self.genesis && ty.sol_type_name() == USER_OPERATION =>
            {
                match (table.get("user_operation"), table.len()) {
                    (Some(Value::Table(call)), 1) => {
                        return self
                            .encoded(&format!("{key}.user_operation"), call)
                            .map(Argument::UserOperation);
                    }
                    _ => Err("expected { user_operation = { function = …, args = […] } }".into()),
                }
            }
            (Type::Array(_) | Type::FixedArray(..) | Type::Tuple(_), _) => Err(format!("{ty} needs a list")),
            (_, Value::String(text)) => match text.strip_prefix('$') {
                Some(rest) if rest.starts_with('$') => literal(ty, rest).map(Argument::Literal),
                Some(variable) => self.variable(ty, variable),
                None => literal(ty, text).map(Argument::Literal),
            },
            (Type::Bool, Value::Boolean(value)) => Ok(Argument::Literal((*value).into())),
            (Type::Uint(_) | Type::Int(_), Value::Integer(number)) => {
                literal(ty, &number.to_string()).map(Argument::Literal)
            }
            (Type::Uint(_) | Type::Int(_), Value::Float(number)) => match exact_digits(*number) {
                Some(digits) => literal(ty, &digits).map(Argument::Literal),
                None => Err("put a number of so many digits in quotes".into()),
            },
            _ => Err(format!("{value} is no {ty}")),
        };
        scalar.map_err(|cause| Mistake::new(key, cause))
    }

    fn encoded(self, key: &str, table: &toml::Table) -> Result<Encoding, Mistake> {
        match (table.get("function"), table.get("args"), table.len()) {
            (Some(Value::String(signature)), Some(Value::Array(args)), 2) => {
                Encoding::new(signature, args, self).map_err(|mistake| mistake.within(key))
            }
            _ => Err(Mistake::new(key, "a table for bytes has `function` and `args`")),
        }
    }

    fn variable(self, ty: &DynSolType, text: &str) -> Result<Argument, String> {
        let (name, parameters) = match text.strip_suffix(')').and_then(|call| call.split_once('(')) {
            Some((name, inside)) => (name, inside.split(',').map(str::trim).collect()),
            None => (text, Vec::new()),
        };
        if self.genesis && matches!(name, "recipient" | "bool" | "uniform" | "zipf") {
            return Err(format!("${name} is random, and genesis cannot be"));
        }
        let misfit = || format!("${name} gives no {ty}");
        let of_type = |wanted, argument| if *ty == wanted { Ok(argument) } else { Err(misfit()) };
        let largest = || match *ty {
            DynSolType::Uint(bits) => Ok(U256::MAX >> (256 - bits)),
            DynSolType::Int(bits) => Ok(U256::MAX >> (257 - bits)),
            DynSolType::Address => Ok(U256::MAX >> 96),
            DynSolType::FixedBytes(32) => Ok(U256::MAX),
            _ => Err(misfit()),
        };
        match (name, &parameters[..]) {
            ("sender", []) => of_type(DynSolType::Address, Argument::Sender),
            ("recipient", []) => of_type(DynSolType::Address, Argument::Recipient),
            ("bool", []) => of_type(DynSolType::Bool, Argument::Bool),
            ("sequence", []) => largest().map(Argument::Sequence),
            ("uniform", [low, high]) => uniform(ty, largest()?, low, high),
            ("zipf", [count, skew]) => zipf(largest()?, count, skew)
                .ok_or_else(|| format!("$zipf(n,s) needs an n from 1 that fits {ty}, and an s from 0 to 4")),
            ("uniform", _) => Err("expected $uniform(lo,hi)".into()),
            ("zipf", _) => Err("expected $zipf(n,s)".into()),
            _ => match (self.contracts)(text) {
                Some(address) => of_type(DynSolType::Address, Argument::Literal(address.into())),
                None => Err(format!("${text} is neither a contract nor one of ${}", VARIABLES.join(", $"))),
            },
        }
    }
}

/// A float keeps 15 digits for certain, which is enough for the likes of 1e18.
fn exact_digits(number: f64) -> Option<String> {
    Some(number.to_string()).filter(|digits| digits.trim_matches(['-', '0']).len() <= 15)
}

/// Turns floats into text, since JSON would not bring each of them back unchanged.
pub(super) fn spell_out(value: &mut Value) {
    match value {
        Value::Float(number) => *value = exact_digits(*number).map_or(Value::Float(*number), Value::String),
        Value::Array(items) => items.iter_mut().for_each(spell_out),
        Value::Table(table) => table.iter_mut().for_each(|(_, item)| spell_out(item)),
        _ => {}
    }
}

fn literal(ty: &DynSolType, text: &str) -> Result<DynSolValue, String> {
    match ty {
        DynSolType::String => Ok(DynSolValue::String(text.to_owned())),
        _ => ty.coerce_str(text).map_err(|_| format!("{text:?} is no {ty}")),
    }
}

fn uniform(ty: &DynSolType, largest: U256, low: &str, high: &str) -> Result<Argument, String> {
    let signed = matches!(ty, DynSolType::Int(_));
    let number = if signed { ty.clone() } else { DynSolType::Uint(largest.bit_len()) };
    let word = |text| literal(&number, text).map(|value| value.as_word().unwrap_or(B256::ZERO).into());
    let (low, high): (U256, U256) = (word(low)?, word(high)?);
    let ascends = if signed { I256::from_raw(low) <= I256::from_raw(high) } else { low <= high };
    let argument = Argument::Uniform { low, width: high.wrapping_sub(low) };
    ascends.then_some(argument).ok_or_else(|| "$uniform(lo,hi) needs lo to be at most hi".into())
}

fn zipf(largest: U256, count: &str, skew: &str) -> Option<Argument> {
    // Above this a float skips whole numbers.
    let count =
        count.parse().ok().filter(|count: &u64| U256::from(*count) <= largest && *count <= 1 << 53)?;
    let skew = skew.parse().ok().filter(|skew| (0.0..=4.0).contains(skew))?;
    Zipf::new(count as f64, skew).ok().map(Argument::Zipf)
}
