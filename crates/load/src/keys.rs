//! Keys and signatures for generated users. **Never for anything of value.**
//!
//! Users' secret keys are consecutive numbers, and so are the ECDSA nonces of one [`Signer`]. Each public
//! point then costs one addition instead of a multiplication. The signatures are ordinary ones, each with
//! its own `r`, and cost a verifier as much as any other; but two of them give the key away.

use alloy_primitives::{Address, B256, Signature, U256, b256};
use flotilla_protocol::codec;
use k256::{
    AffinePoint, ProjectivePoint, Scalar,
    elliptic_curve::{
        BatchNormalize,
        ops::{BatchInvert, Reduce},
        point::AffineCoordinates,
        scalar::IsHigh,
        sec1::ToEncodedPoint,
    },
};
use serde::Serialize;
use std::iter::successors;

/// How many nonces a signer prepares with one inversion.
const NONCE_BATCH: usize = 128;

/// The first ten secret keys of the mnemonic `test test test test test test test test test test test junk`.
const DEV_KEYS: [B256; 10] = [
    b256!("0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"),
    b256!("0x59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d"),
    b256!("0x5de4111afa1a4b94908f83103eb1f1706367c2e68ca870fc3fb9a804cdab365a"),
    b256!("0x7c852118294e51e653712a81e05800f419141751be58f605c371e15141b007a6"),
    b256!("0x47e179ec197488593b187f80a00eb0da91f1b9d0b13f8733639f19c30a34926a"),
    b256!("0x8b3a350cf5c34c9194ca85829a2df0ec3153be0318b5e2d3348e872092edffba"),
    b256!("0x92db14e403b83dfe3df233f83dfa3a0d7096f21ca9b0d6d6b8d88b2b4ec1564e"),
    b256!("0x4bbbf85ce3377467afe5d46f804f221813b2bb87f24d81f60f1fcdbf7cbf4356"),
    b256!("0xdbda1821b80551c9d65939329250298aa3472ba22feea921c0cf5d620ea67b97"),
    b256!("0x2a871d0798f97d79848a013d4936a73bf4cc922c825d33c1cf7073dff6d409c6"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Secret(Scalar);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wallet {
    pub address: Address,
    pub secret: Secret,
}

/// The ten well-known development accounts.
pub fn dev_accounts() -> Vec<Wallet> {
    DEV_KEYS.iter().map(|key| Secret(reduce(*key)).wallet()).collect()
}

fn reduce(bytes: B256) -> Scalar {
    <Scalar as Reduce<k256::U256>>::reduce_bytes(&bytes.0.into())
}

impl Secret {
    pub fn derive(purpose: &str, seed: impl Serialize) -> Self {
        Self(reduce(codec::digest(purpose, &seed)))
    }

    pub fn plus(self, offset: u64) -> Self {
        Self(self.0 + Scalar::from(offset))
    }

    pub fn to_bytes(self) -> B256 {
        B256::new(self.0.to_bytes().into())
    }

    pub fn wallet(self) -> Wallet {
        Wallet { address: self.addresses(1)[0], secret: self }
    }

    /// The addresses of `count` consecutive keys, from this one.
    pub fn addresses(self, count: usize) -> Vec<Address> {
        let address = |point: &AffinePoint| {
            Address::from_raw_public_key(&point.to_encoded_point(false).as_bytes()[1..])
        };
        self.points(count).iter().map(address).collect()
    }

    fn points(self, count: usize) -> Vec<AffinePoint> {
        let first = ProjectivePoint::GENERATOR * self.0;
        let points = successors(Some(first), |point| Some(point + &AffinePoint::GENERATOR));
        ProjectivePoint::batch_normalize(points.take(count).collect::<Vec<_>>().as_slice())
    }
}

/// Signs for any key, with a fresh nonce each time.
pub struct Signer {
    next: Secret,
    /// Each nonce's point and inverse.
    prepared: Vec<(AffinePoint, Scalar)>,
}

impl Signer {
    pub fn new(seed: impl Serialize) -> Self {
        Self { next: Secret::derive("signing nonces", seed), prepared: Vec::new() }
    }

    pub fn sign(&mut self, secret: Secret, hash: B256) -> Signature {
        let (point, inverse) = self.next_nonce();
        let r = reduce(B256::new(point.x().into()));
        let s = inverse * (reduce(hash) + r * secret.0);
        let high = bool::from(s.is_high());
        let word = |scalar: Scalar| U256::from_be_bytes::<32>(scalar.to_bytes().into());
        Signature::new(word(r), word(if high { -s } else { s }), bool::from(point.y_is_odd()) ^ high)
    }

    fn next_nonce(&mut self) -> (AffinePoint, Scalar) {
        if self.prepared.is_empty() {
            let nonces: [Scalar; NONCE_BATCH] = std::array::from_fn(|offset| self.next.plus(offset as u64).0);
            let inverses = Scalar::batch_invert(&nonces).expect("a hash is not next to zero");
            self.prepared.extend(self.next.points(NONCE_BATCH).into_iter().zip(inverses));
            self.next = self.next.plus(NONCE_BATCH as u64);
        }
        self.prepared.pop().expect("a batch was just prepared")
    }
}
