//! Reads what `genesis.json` has for some chains, in memory that does not grow with the others'.

use flotilla_protocol::{
    Chain, ChainSet,
    genesis::{Alloc, Genesis},
};
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, Visitor};
use std::{collections::BTreeMap, fmt, io::Read};

pub fn read(file: impl Read, chains: ChainSet) -> serde_json::Result<Genesis> {
    let mut json = serde_json::Deserializer::from_reader(file);
    let mut genesis = json.deserialize_map(Fields(chains))?;
    genesis.imported.retain(|chain, _| chains.contains(*chain));
    json.end().map(|()| genesis)
}

struct Fields(ChainSet);

impl<'de> Visitor<'de> for Fields {
    type Value = Genesis;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a genesis")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Genesis, M::Error> {
        let (mut genesis, mut version) = (Genesis::default(), None);
        while let Some(name) = map.next_key::<String>()? {
            match &*name {
                "version" => version = Some(map.next_value()?),
                "alloc" => genesis.alloc = map.next_value()?,
                "chainAlloc" => genesis.chain_alloc = map.next_value_seed(ByChain(self.0))?,
                "imported" => genesis.imported = map.next_value()?,
                _ => {
                    return Err(Error::unknown_field(&name, &["version", "alloc", "chainAlloc", "imported"]));
                }
            }
        }
        Ok(Genesis { version: version.ok_or_else(|| Error::missing_field("version"))?, ..genesis })
    }
}

struct ByChain(ChainSet);

impl<'de> DeserializeSeed<'de> for ByChain {
    type Value = BTreeMap<Chain, Alloc>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for ByChain {
    type Value = BTreeMap<Chain, Alloc>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("accounts by chain")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut wanted = BTreeMap::new();
        while let Some(chain) = map.next_key()? {
            if self.0.contains(chain) {
                wanted.insert(chain, map.next_value()?);
            } else {
                map.next_value::<IgnoredAny>()?;
            }
        }
        Ok(wanted)
    }
}
