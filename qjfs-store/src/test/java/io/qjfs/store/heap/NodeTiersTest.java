package io.qjfs.store.heap;

import static io.qjfs.store.heap.NodeReferences.MAX_CAPACITY_BYTES;
import static io.qjfs.store.heap.NodeReferences.TIER_GRANULES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.qjfs.common.memory.NativeMemory;
import io.qjfs.store.NamespaceLoader;
import io.qjfs.store.NamespaceModel;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.RandomEditGenerator;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.StoreLoader;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import io.qjfs.store.table.Tables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts each heap just below the end of a tier, so that it touches little memory. */
class NodeTiersTest {
  private static final int GRANULES_BELOW_TIER = 512;

  @ParameterizedTest(name = "tier={0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void allocationsAroundTheStartOfATierNeverOverlap(int tier) {
    var random = new Random(tier);
    var sizesByAddress = new TreeMap<Long, Integer>();
    List<Integer> nodes = new ArrayList<>();
    try (var heap = new NodeHeap(MAX_CAPACITY_BYTES)) {
      heap.skipTo(tier * TIER_GRANULES - GRANULES_BELOW_TIER);
      for (int phase = 0; phase < 40; phase++) {
        for (int i = 0; i < 2000; i++) {
          int size = 4 + random.nextInt(random.nextInt(5) == 0 ? 5000 : 300);
          int node = heap.allocateBytes(size);
          long address = heap.getAddress(node);
          var lower = sizesByAddress.floorEntry(address);
          Long higher = sizesByAddress.higherKey(address);
          assertTrue(lower == null || lower.getKey() + lower.getValue() <= address);
          assertTrue(higher == null || address + size <= higher);
          NativeMemory.putInt(address + size - 4, node);
          sizesByAddress.put(address, size);
          nodes.add(node);
        }
        Collections.shuffle(nodes, random);
        while (nodes.size() > (phase % 2 == 0 ? 500 : 0)) {
          int node = nodes.removeLast();
          int size = sizesByAddress.remove(heap.getAddress(node));
          assertEquals(node, NativeMemory.getInt(heap.getAddress(node) + size - 4));
          heap.freeBytes(node, size);
        }
      }
      assertThat(heap.getUsedBytes()).isZero();
      assertThat(heap.getTopGranule()).isGreaterThan(tier * TIER_GRANULES);
    }
  }

  @Test
  void lastTierEndsAtTheCapacity() {
    try (var heap = new NodeHeap(Long.MAX_VALUE)) {
      heap.skipTo(heap.getGranuleLimit() - 16);

      assertThat(heap.getAddress(heap.allocateBytes(1)) - heap.getAddress(NodeHeap.NULL))
          .isEqualTo((160L << 30) - 256);
      assertThatThrownBy(() -> heap.allocateBytes(1)).hasMessageContaining("exhausted");
    }
  }

  @ParameterizedTest(name = "tier={0}")
  @ValueSource(ints = {1, 2, 4})
  void storeAcrossTwoTiersSurvivesEditsImagesAndCheckpoints(int tier) throws IOException {
    var generator = new RandomEditGenerator(new Random(tier));
    var model = new NamespaceModel();
    try (NamespaceStore store =
        StoreLoader.loadEmptyNamespace(createLoader(tier), StoreFixtures.DIRECTORY_ATTRIBUTES)) {
      applyEdits(store, generator, model);
      try (NamespaceSnapshot snapshot = store.pinSnapshot();
          NamespaceStore loaded =
              StoreFixtures.loadChunks(
                  createLoader(tier), StoreFixtures.saveChunks(snapshot, 4096), 0);
          NamespaceStore copy =
              StoreFixtures.loadChunks(
                  StoreFixtures.createLoader(createTables(), /* isImage= */ true),
                  StoreFixtures.saveImage(snapshot, 2, 100),
                  snapshot.getTxid())) {
        model.assertMatches(loaded.getLatestView());
        model.assertMatches(copy.getLatestView());
        assertThat(copy.getResidentBytes()).isGreaterThan(tier * (32L << 30));
        assertThat(copy.getMemoryUsage().getFreeAddressBytes())
            .isEqualTo(store.getMemoryUsage().getFreeAddressBytes());
        applyEdits(copy, generator, model);
      }
    }
  }

  private static void applyEdits(
      NamespaceStore store, RandomEditGenerator generator, NamespaceModel model) {
    for (int index = 0; index < 5000; index++) {
      store.apply(ByteBuffer.wrap(generator.generateEdit(model, store.getLatestView())));
      StoreFixtures.commitVersion(store);
    }
    model.assertMatches(store.getLatestView());
  }

  private static Tables createTables() {
    return new Tables(MAX_CAPACITY_BYTES, Tables.MAX_ATTRIBUTES_INDEX);
  }

  private static NamespaceLoader createLoader(int tier) {
    Tables tables = createTables();
    tables.heap.skipTo(tier * TIER_GRANULES - GRANULES_BELOW_TIER);
    return StoreFixtures.createLoader(tables, /* isImage= */ false);
  }
}
