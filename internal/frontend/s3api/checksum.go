package s3api

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// checksum is one that a client asked for, beside the MD5 in the ETag. The zero value is none.
type checksum struct {
	algorithm types.ChecksumAlgorithm
	sum       string // in base64, and then "-N" if it is of the checksums of N parts
}

func (l label) checksum() checksum {
	algorithm, sum, _ := strings.Cut(l[fieldChecksum], ":")
	return checksum{types.ChecksumAlgorithm(algorithm), sum}
}

func (l label) setChecksum(k checksum) {
	if delete(l, fieldChecksum); k.algorithm != "" {
		l[fieldChecksum] = string(k.algorithm) + ":" + k.sum
	}
}

func (k checksum) hashType() utils.HashType {
	return utils.HashType(strings.ToLower(string(k.algorithm)))
}

func (k checksum) kind() types.ChecksumType {
	if strings.Contains(k.sum, "-") {
		return types.ChecksumTypeComposite
	}
	return types.ChecksumTypeFullObject
}

// S3's messages each have a field for every algorithm, such as ChecksumCRC32,
// of which one at most is set. Reflection spares ten lines for each message.
func checksumField(message any, algorithm types.ChecksumAlgorithm) (**string, bool) {
	field := reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(algorithm))
	if !field.IsValid() {
		return nil, false
	}
	return reflect.TypeAssert[**string](field.Addr())
}

// checksumIn returns the one that a message carries. It takes a pointer.
func checksumIn(message any) checksum {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if field, ok := checksumField(message, algorithm); ok && *field != nil && **field != "" {
			return checksum{algorithm, **field}
		}
	}
	return checksum{}
}

func (k checksum) putIn(message any) {
	if field, ok := checksumField(message, k.algorithm); ok {
		*field = &k.sum
	}
}

// matches reports whether a client's claim, if it makes one, is true.
func (k checksum) matches(claim checksum) bool {
	sum, _, _ := strings.Cut(k.sum, "-")
	return claim == checksum{} || claim == k || claim == checksum{k.algorithm, sum}
}

// joinChecksums returns an object's from those of its parts, which all have the algorithm.
func joinChecksums(algorithm types.ChecksumAlgorithm, kind types.ChecksumType, parts []part) (whole checksum, err error) {
	if algorithm == "" {
		return whole, nil
	}
	if kind == types.ChecksumTypeFullObject {
		whole = parts[0].label.checksum()
		for _, p := range parts[1:] {
			if whole.sum, err = utils.AddCRCChecksum(algorithm, whole.sum, p.label.checksum().sum, p.size); err != nil {
				return whole, err
			}
		}
		return whole, nil
	}
	whole.algorithm = algorithm
	composite, err := utils.NewCompositeChecksumReader(whole.hashType())
	if err != nil {
		return whole, s3err.GetChecksumSchemaMismatchErr(algorithm, kind)
	}
	for _, p := range parts {
		if err := composite.Process(p.label.checksum().sum); err != nil {
			return whole, err
		}
	}
	whole.sum = fmt.Sprintf("%s-%d", composite.Sum(), len(parts))
	return whole, nil
}
