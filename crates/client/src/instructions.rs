//! Where to pay a deposit, on a gateway's word. [`crate::proven`] checks that word.

use std::{fmt, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::{Address, ScriptBuf, address::NetworkUnchecked, bech32::segwit};
use federation::settlement::Memo;
use federation::{AddressNumber, Amount, Digest, Epoch, Genesis, Key, Params, Position};
use qrcode::{QrCode, render::unicode::Dense1x2};
use serde::Serialize;

use crate::canvass::{ask_each, unanimous, unopposed, until_unanimous};
use crate::words::sat;
use crate::{Client, Error};

/// How to make a deposit.
#[derive(Serialize)]
pub struct Instructions {
    /// The active epoch's address.
    pub address: String,
    /// No proof shows it, so it is left open if the gateways differ.
    epoch: Option<Epoch>,
    #[serde(flatten)]
    payee: Payee,
    min_deposit: Amount,
    /// The amount that was asked about, if any.
    amount: Option<Amount>,
    /// What would be taken off that now, or else off `min_deposit`.
    fee: Amount,
    /// How many gateways have given no quote for that amount.
    #[serde(skip_serializing_if = "is_zero")]
    unanswered: usize,
    /// No fee is more than this and a thousandth of the deposit.
    max_base_fee: Option<Amount>,
    confirmation_depth: u64,
    seasoning_blocks: u64,
    /// Where on the log the gateway said that it was.
    #[serde(skip)]
    pub(crate) position: Position,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// What says whose a deposit is.
#[derive(Serialize)]
#[serde(untagged)]
enum Payee {
    Memo {
        /// What the `OP_RETURN` output pushes.
        #[serde(with = "hex")]
        memo: Vec<u8>,
        memo_script: ScriptBuf,
    },
    Number {
        number: AddressNumber,
        uri: String,
    },
}

/// A gateway's word that no deposit should be made now.
#[derive(Clone, Debug)]
pub(crate) struct Halted {
    gateway: String,
    pub(crate) position: Position,
    caught_up: bool,
}

impl fmt::Display for Halted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gateway, position, caught_up } = self;
        write!(
            f,
            "{gateway} says that the federation is halted, and credits nothing until its custodians vote"
        )?;
        if !caught_up {
            write!(f, ". That was at block {position}, and it cannot tell whether the halt has ended since")?;
        }
        Ok(())
    }
}

impl Instructions {
    /// Today's address, if every gateway names it.
    pub async fn fetch(gateways: &Client, memo: Memo) -> Result<Self> {
        let answers = ask_each(gateways, async |gateway| Self::fetch_at(gateway, memo).await).await;
        let advice = "without `--genesis`, every gateway must name the same address, so do not pay";
        unanimous(answers, |it| it.address.clone()).map(Self::strictest).context(advice)
    }

    /// The same for a numbered address, which is derived here. The caller has [checked its owner](crate::ownership).
    pub fn at(self, number: AddressNumber) -> Result<Self> {
        let (network, _, key) = segwit::decode(&self.address)?;
        let key =
            key.try_into().ok().and_then(|key| Key(key).at(number)).context("the address holds no key")?;
        let address = segwit::encode_v1(network, &key.0)?;
        Ok(Self { payee: Payee::Number { number, uri: format!("bitcoin:{address}") }, address, ..self })
    }

    /// The same with the fee for this amount: the highest that a gateway names. Like the other terms, it needs every
    /// gateway's word, unless the address is proven for the federation `ours`. Then only its gateways count.
    pub async fn for_amount(
        self,
        gateways: &Client,
        amount: Amount,
        ours: Option<Digest>,
        patience: Duration,
    ) -> Result<Self> {
        let least = sat(self.min_deposit.to_sat());
        ensure!(amount >= self.min_deposit, "a deposit of less than {least} is held, and not credited");
        let ask = async |gateway: &Client| {
            if let Some(ours) = ours {
                ensure!(
                    gateway.status().await?.federation_id == ours,
                    "{} serves another federation",
                    gateway.url(0)
                );
            }
            Ok(gateway.deposit_quote(amount).await?.fee)
        };
        let fees = if ours.is_some() {
            unopposed(gateways, patience, ask, |_| (), |_| true).await?
        } else {
            until_unanimous(gateways, patience, ask, |_| ()).await?
        };
        let unanswered = gateways.each().count() - fees.len();
        let fee = fees.into_iter().fold(Amount::ZERO, Amount::max);
        Ok(Self { amount: Some(amount), fee, unanswered, ..self })
    }

    /// Of some instructions for one address, the terms that are safe whichever is true.
    pub(crate) fn strictest(answers: Vec<Self>) -> Self {
        let stricter = |one: Self, other: Self| Self {
            epoch: one.epoch.filter(|_| one.epoch == other.epoch),
            min_deposit: one.min_deposit.max(other.min_deposit),
            fee: one.fee.max(other.fee),
            max_base_fee: one.max_base_fee.zip(other.max_base_fee).map(|(one, other)| one.max(other)),
            confirmation_depth: one.confirmation_depth.max(other.confirmation_depth),
            seasoning_blocks: one.seasoning_blocks.max(other.seasoning_blocks),
            ..one
        };
        answers.into_iter().reduce(stricter).expect("there is an answer")
    }

    /// Takes the terms that no amendment can change from the genesis file.
    pub(crate) fn with_fixed_terms(self, genesis: &Genesis) -> Self {
        let Params { confirmation_depth, .. } = genesis.charter.params;
        // The upgrade to version 3 of the rules may have raised this one.
        let seasoning_blocks = self.seasoning_blocks.max(genesis.charter.params.seasoning_blocks);
        Self { confirmation_depth, seasoning_blocks, ..self }
    }

    /// What one gateway says.
    pub(crate) async fn fetch_at(gateway: &Client, memo: Memo) -> Result<Self> {
        // The log may stand still during a halt. Then no honest gateway is caught up, and one that starts has only alarms.
        let status = gateway.status().await;
        let halted = |position, caught_up| Halted { gateway: gateway.url(0).into(), position, caught_up };
        if status.as_ref().is_err_and(Error::is_catching_up)
            && let Ok(alarms) = gateway.early_alarms().await
        {
            ensure!(
                alarms.items.iter().all(|alarm| alarm.code != "halted"),
                halted(alarms.position, alarms.caught_up)
            );
        }
        let status = status?;
        ensure!(!status.halted, halted(status.position, status.caught_up));
        ensure!(status.caught_up, "the gateway is not caught up, so its address may be an old one");
        let (address, epoch) =
            status.deposit_address.zip(status.epoch).context("there is no active key yet")?;
        ensure!(address.parse::<Address<NetworkUnchecked>>().is_ok(), "what the gateway names is no address");
        let (memo_script, params) = (memo.script(), status.params);
        // After `OP_RETURN` and the length.
        let memo = memo_script.as_bytes()[2..].to_vec();
        // Earlier rules have no such bound.
        let max_base_fee = (status.rules.0 >= 4).then(|| params.max_deposit_fee(Amount::ZERO));
        let (Params { min_deposit, confirmation_depth, seasoning_blocks, .. }, fee) =
            (params, status.deposit_fee);
        Ok(Self {
            address,
            epoch: Some(epoch),
            payee: Payee::Memo { memo, memo_script },
            min_deposit,
            amount: None,
            fee,
            unanswered: 0,
            max_base_fee,
            confirmation_depth,
            seasoning_blocks,
            position: status.position,
        })
    }
}

impl fmt::Display for Instructions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let least = sat(self.min_deposit.to_sat());
        match &self.payee {
            Payee::Memo { memo, .. } => {
                writeln!(f, "Make one transaction with these two outputs, in any order:")?;
                writeln!(f, "  1. {}\tat least {least}", self.address)?;
                writeln!(f, "  2. OP_RETURN {}", hex::encode(memo))?;
            }
            Payee::Number { uri, .. } => {
                // Most terminals write light on dark.
                let code = QrCode::new(uri).expect("an address is short");
                let code = code.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
                writeln!(f, "Pay at least {least} from any wallet, with no memo, to {}", self.address)?;
                writeln!(f, "\n{code}\n{uri}\n")?;
            }
        }
        writeln!(f, "It is credited after {} confirmations.", self.confirmation_depth)?;
        if self.fee > Amount::ZERO {
            let [fee, amount] =
                [self.fee, self.amount.unwrap_or(self.min_deposit)].map(|it| sat(it.to_sat()));
            writeln!(f, "An account pays a fee out of it: now {fee} for a deposit of {amount}.")?;
            match self.max_base_fee.map(|it| sat(it.to_sat())) {
                Some(base) => {
                    writeln!(f, "No deposit pays more than {base} and a thousandth of its amount.")?
                }
                None => {
                    writeln!(f, "Until the federation has upgraded, a larger one can pay several percent.")?
                }
            }
        }
        if self.unanswered > 0 {
            writeln!(f, "No quote from {} of the gateways, so the fee may be higher.", self.unanswered)?;
        }
        if self.seasoning_blocks > 0 {
            writeln!(f, "It can be withdrawn {} blocks after that.", self.seasoning_blocks)?;
        }
        writeln!(f, "The address changes with the committee: ask again before every deposit.")
    }
}
