//! The [sheets](federation::sheets) that proofs are made of.

use federation::{
    Position, Timestamp,
    sheets::{Contents, Header, Mark, Outline, Sheet},
};

use super::{
    Error, Index, Snapshot,
    records::{Table, decode, encode},
};

impl Index {
    /// Keeps a sheet. Call it before its block is added, so that no crash leaves the block without it.
    pub(super) fn add_sheet(&self, Sheet { header, outline, pages }: &Sheet) -> Result<(), Error> {
        let (mut batch, number) = (self.database.batch(), header.number);
        let mut put = |table: Table, key, record| batch.insert(&self.keyspace, table.numbered(key), record);
        put(Table::SheetHeaders, number, encode(header));
        put(Table::SheetOutlines, number, encode(outline));
        put(Table::SheetsByPosition, header.position.0, encode(&number));
        if let Some(page) = pages.first().filter(|page| !page.expired.is_empty()) {
            put(Table::SheetsByExpiry, page.expired.end.0, encode(&number));
        }
        for (index, page) in pages.iter().enumerate() {
            batch.insert(&self.keyspace, page_key(number, index), encode(page));
        }
        Ok(batch.commit()?)
    }
}

impl Snapshot {
    pub fn sheet_header(&self, number: u64) -> Option<Header> {
        self.get(&Table::SheetHeaders.numbered(number)).as_deref().map(decode)
    }

    /// What a proof about this mark shows of a sheet.
    pub fn sheet_contents(&self, number: u64, mark: Mark) -> Option<Contents> {
        let outline: Outline = decode(&self.get(&Table::SheetOutlines.numbered(number))?);
        let page = decode(&self.get(&page_key(number, outline.page_of(mark)))?);
        Some(Contents { outline, page })
    }

    /// The key of the page of a sheet that this mark belongs on.
    pub(super) fn page_key_of(&self, number: u64, mark: Mark) -> Option<Vec<u8>> {
        let outline: Outline = decode(&self.get(&Table::SheetOutlines.numbered(number))?);
        Some(page_key(number, outline.page_of(mark)))
    }

    /// The sheet with this block's decisions.
    pub fn sheet_covering(&self, position: Position) -> Option<u64> {
        self.sheet_after(Table::SheetsByPosition, position.0 - 1)
    }

    /// The sheet on which requests with this time in their ids expire.
    pub fn sheet_expiring(&self, time: Timestamp) -> Option<u64> {
        self.sheet_after(Table::SheetsByExpiry, time.0)
    }

    fn sheet_after(&self, table: Table, key: u64) -> Option<u64> {
        self.scan(table.key(&[]), Some(table.numbered(key)), false).next().map(|(_, number)| decode(&number))
    }
}

fn page_key(sheet: u64, page: usize) -> Vec<u8> {
    Table::SheetPages.key(&[&sheet.to_be_bytes(), &(page as u64).to_be_bytes()])
}
